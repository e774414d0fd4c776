"""Concurrent writers under a coded policy, and the flow of a migration with a bandwidth limit."""

import os
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from bench.measurement import get_received_bytes, summarize_rates, time_migration
from harness.cluster import Cluster, Json, run_exnode

REQUEST_BYTES = 1 << 20
SAMPLE_SECONDS = 0.05


def time_writers(cluster: Cluster, policy: str, writer_count: int, total_bytes: int) -> Json:
    """Write and sync a file from each thread on one mount, and verify all through another."""
    directories = [mount / f"writers{writer_count}" for mount in cluster.mounts]
    directories[0].mkdir()
    run_exnode("policy", "set", directories[0], policy)
    request_count = max(total_bytes // REQUEST_BYTES // writer_count, 1)
    random_bytes = memoryview(os.urandom(REQUEST_BYTES + writer_count * request_count))
    barrier = threading.Barrier(writer_count, timeout=300)

    def list_requests(writer: int) -> list[memoryview]:
        return [random_bytes[offset:offset + REQUEST_BYTES]
                for offset in range(writer * request_count, (writer + 1) * request_count)]

    def write_file(writer: int) -> float:
        with open(directories[0] / str(writer), "wb") as file:
            barrier.wait()
            start_time = time.monotonic()
            file.writelines(list_requests(writer))
            file.flush()
            os.fsync(file.fileno())
        return start_time

    def verify_file(writer: int) -> None:
        path = directories[-1] / str(writer)
        if path.read_bytes() != b"".join(list_requests(writer)):
            raise RuntimeError(f"{path} differs from the bytes that were written")

    def get_staged_bytes() -> float:
        return cluster.sum_metric("exnode_client_staged_bytes_total", role="mount")

    initial_staged_bytes = get_staged_bytes()
    with ThreadPoolExecutor(writer_count) as executor:
        start_time = min(executor.map(write_file, range(writer_count)))
        seconds = time.monotonic() - start_time
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(verify_file, range(writer_count)))
    byte_count = writer_count * request_count * REQUEST_BYTES
    return {"mb_per_s": round(byte_count / seconds / 1e6, 1),
            "staged_percent": round(100 * (get_staged_bytes() - initial_staged_bytes) / byte_count)}


def sample_limited_migration(cluster: Cluster, path: Path, policy: str, limit: str) -> Json:
    """Add the variation of the loopback traffic, so nothing else may run on the machine."""
    rates = []
    with ThreadPoolExecutor() as executor:
        migration = executor.submit(time_migration, cluster, path, policy,
                                    "--bandwidth-limit", limit)
        while not migration.done():
            start_time, start_bytes = time.monotonic(), get_received_bytes(os.getpid(), "lo")
            wait([migration], SAMPLE_SECONDS)
            rates.append((get_received_bytes(os.getpid(), "lo") - start_bytes)
                         / (time.monotonic() - start_time))
    mean_rate = statistics.mean(rates)
    return {**summarize_rates(migration.result()),
            "deviation_percent": round(100 * statistics.pstdev(rates) / mean_rate),
            "peak_ratio": round(max(rates) / mean_rate, 1)}
