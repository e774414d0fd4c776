"""Benchmarks that run on many hosts at once. Start it on every mount host with a distinct --rank.

The ranks synchronize through files on the mount. Rank 0 migrates and prints lines of JSON; any
rank fails on a wrong answer.
"""

import argparse
import itertools
import json
import os
import random
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bench import host_load
from bench.jobs import Workload
from harness.cluster import Json, run_exnode_json, wait_until

MIB = 1 << 20
RECORD_SIZE = 4096
KILL_DELAY_SECONDS = 10
LATENCY_SECONDS = 20


class Group:
    """The ranks of one run."""

    def __init__(self, directory: Path, rank: int, size: int, interface: str,
                 migrator_address: str | None = None) -> None:
        self.rank = rank
        self.size = size
        self.root = directory / "data"
        self.exchange_directory = directory / "exchange"
        self.exchange_count = 0
        self.interface = interface
        self.migrator_address = migrator_address
        self.root.mkdir(parents=True, exist_ok=True)

    def exchange_values(self, value: object = None) -> list[Any]:
        """Wait for all ranks to call this; return the value of each."""
        self.exchange_count += 1
        directory = self.exchange_directory / str(self.exchange_count)
        directory.mkdir(parents=True, exist_ok=True)
        (directory / f"{self.rank}.tmp").write_text(json.dumps(value))
        (directory / f"{self.rank}.tmp").rename(directory / f"{self.rank}.json")
        result_path = directory.with_suffix(".json")
        if self.rank == 0:
            wait_until(lambda: len(list(directory.glob("*.json"))) == self.size, 3000,
                       "all ranks arrive", interval=0.1)
            values = [(directory / f"{rank}.json").read_text() for rank in range(self.size)]
            (directory / "all").write_text(f"[{','.join(values)}]")
            (directory / "all").rename(result_path)
        wait_until(result_path.exists, 3000, "all ranks arrive", interval=0.1)
        return list(json.loads(result_path.read_text()))

    def measure_phase(self, run_phase: Callable[[], Json | None]) -> Json:
        """Call `run_phase` on every rank. Return the sums of the files and bytes that it reports,
        the rates until the slowest rank is done, and the hosts' load."""
        self.exchange_values()
        with host_load.record_samples(
                lambda: host_load.read_counters(self.interface, self.migrator_address)) as samples:
            part = run_phase()
            parts = [part for part in self.exchange_values(part and {**part, "end": time.time()})
                     if part]
            time.sleep(host_load.SAMPLE_INTERVAL)
        start_time = min(part["end"] - part["seconds"] for part in parts)
        end_time = max(part["end"] for part in parts)
        hosts = self.exchange_values(host_load.summarize_host(samples, start_time, end_time))
        return {**add_rates({"seconds": end_time - start_time, **{
            key: sum(part[key] for part in parts) for key in ["files", "bytes"]}}),
            **host_load.summarize_hosts(hosts)}

    def measure_migration(self, policy: str, path: Path) -> Json:
        return self.measure_phase(lambda: migrate_tree(policy, path) if self.rank == 0 else None)

    def write_files(self, workload: Workload, file_count: int, total_bytes: int) -> Json:
        """Write one data set on each rank."""
        return self.measure_phase(lambda: time_call(
            lambda: workload.write_files(file_count, total_bytes), file_count, total_bytes))

    def print_result(self, name: str, result: object) -> None:
        if self.rank == 0:
            print(json.dumps({"ranks": self.size, name: result}), flush=True)


def migrate_tree(policy: str, path: Path, *options: object) -> Json:
    """Migrate `path` and wait; `options` go to `exnode migrate`."""
    return run_exnode_json("migrate", path, "--policy", policy, "--recursive", "--wait", *options,
                           timeout=3000)


def time_call(function: Callable[[], object], file_count: int, byte_count: int) -> Json:
    start_time = time.monotonic()
    function()
    return {"files": file_count, "bytes": byte_count, "seconds": time.monotonic() - start_time}


def add_rates(result: Json) -> Json:
    return {"files": result["files"], "bytes": result["bytes"],
            "seconds": round(result["seconds"], 2),
            "mb_per_s": round(result["bytes"] / result["seconds"] / 1e6),
            "files_per_s": round(result["files"] / result["seconds"])}


def measure_network(group: Group, arguments: argparse.Namespace) -> None:
    """Send --mebibytes from each rank to all others over plain TCP: the limit of the network."""
    addresses = group.exchange_values(host_load.start_sink(arguments.host, arguments.port))

    def send_all() -> Json:
        start_time = time.monotonic()
        byte_count = host_load.send_to_sinks(addresses, group.rank, arguments.mebibytes)
        return {"files": 0, "bytes": byte_count, "seconds": time.monotonic() - start_time}

    group.print_result("network", group.measure_phase(send_all))


def time_rebuild(mount_path: Path) -> Json:
    """Wait until a depot is lost, and time its rebuild from then on."""
    def fetch_status() -> Json:
        return run_exnode_json("status", "--mount", mount_path, check=False)

    def list_lost_depots() -> list[Json]:
        return [depot for depot in fetch_status()["depots"] if depot["state"] == "lost"]

    def wait_for_rebuild() -> None:
        wait_until(lambda: bool(fetch_status()["degraded_segments"]), 60, "the rebuild begins")
        wait_until(lambda: not fetch_status()["degraded_segments"], 3000, "the rebuild ends", 0.2)

    lost_depots = wait_until(list_lost_depots, 300, "a depot is lost", 0.2)
    return time_call(wait_for_rebuild, 0, sum(depot["used_bytes"] for depot in lost_depots))


def measure_rebuild(group: Group, kill_command: str) -> None:
    """Run `kill_command` on the last rank, and time the rebuild of the depot that it kills."""
    if group.rank == group.size - 1:
        subprocess.run(kill_command, shell=True, check=True)
    group.print_result("rebuild", group.measure_phase(
        lambda: time_rebuild(group.root) if group.rank == 0 else None))
    if group.rank == 0:
        group.print_result("fsck", run_exnode_json("fsck", group.root))


def measure_throughput(group: Group, arguments: argparse.Namespace) -> None:
    """Write --files files on each rank, migrate them all through --policies, and verify them.
    With --kill-command, a depot is lost and rebuilt after the first migration."""
    with Workload([group.root / str(group.rank)]) as workload:
        group.print_result("write", group.write_files(workload, arguments.files,
                                                      arguments.mebibytes * MIB))
        for index, policy in enumerate(arguments.policies):
            group.print_result(policy, group.measure_migration(policy, group.root))
            if index == 0 and arguments.kill_command:
                measure_rebuild(group, arguments.kill_command)
        group.print_result("verified_bytes", sum(group.exchange_values(workload.verify_files())))


def measure_swap_latency(group: Group, workload: Workload, swap_rate: int) -> None:
    """Compare metadata latency without migration and during migrations at `swap_rate`."""
    workload.start_jobs({"stat": 200, "chmod": 100, "rename": 50, "list": 4})
    time.sleep(5)
    workload.set_label("idle")
    time.sleep(LATENCY_SECONDS)
    workload.set_label("migrating")
    migrations: list[Json] = []
    policies = itertools.cycle(["archive", "capacity"])
    while sum(migration["seconds"] for migration in migrations) < LATENCY_SECONDS:
        migrations.append(migrate_tree(next(policies), group.root, "--bandwidth-limit",
                                       swap_rate * RECORD_SIZE))
    group.print_result("latency", workload.stop_jobs())
    group.print_result("limited", add_rates({key: sum(migration[key] for migration in migrations)
                                             for key in ["files", "bytes", "seconds"]}))


def measure_swaps(group: Group, arguments: argparse.Namespace) -> None:
    """F3: swap small files at full speed, then at --swap-rate while rank 0 measures latency."""
    with Workload([group.root / str(group.rank)]) as workload:
        group.print_result("write", group.write_files(workload, arguments.files,
                                                      arguments.files * RECORD_SIZE))
        for policy in ["capacity", "archive", "capacity"]:
            group.print_result("unlimited", group.measure_migration(policy, group.root))
        if group.rank == 0:
            measure_swap_latency(group, workload, arguments.swap_rate)
        group.exchange_values()
        group.print_result("verified_bytes", sum(group.exchange_values(workload.verify_files())))


class LargeFile:
    """One file of distinct 1 MiB blocks. A job appends records and rewrites the blocks' starts."""

    def __init__(self, path: Path, block_count: int, seed: int) -> None:
        self.path = path
        self.block_count = block_count
        self.pool = random.Random(seed).randbytes(17 * MIB)

    def generate_bytes(self, label: str, size: int) -> bytes:
        start = random.Random(label).randrange(16 * MIB)
        return label.encode() + self.pool[start:start + size - len(label)]

    def list_blocks(self, rank: int, rank_count: int) -> range:
        return range(self.block_count * rank // rank_count,
                     self.block_count * (rank + 1) // rank_count)

    def write_blocks(self, indexes: range) -> None:
        with open(os.open(self.path, os.O_WRONLY | os.O_CREAT), "wb") as file:
            file.seek(indexes.start * MIB)
            for index in indexes:
                file.write(self.generate_bytes(f"block {index}", MIB))

    def run_job(self, is_done: threading.Event) -> Json:
        """Append and rewrite, each with fsync, until `is_done`; return what was saved."""
        rewritten_indexes: list[int] = []
        append_seconds = []
        with open(self.path, "ab", buffering=0) as log, open(self.path, "r+b", buffering=0) as file:
            while not is_done.wait(0.01):
                start_time = time.monotonic()
                log.write(self.generate_bytes(f"record {len(rewritten_indexes)}", RECORD_SIZE))
                os.fsync(log.fileno())
                append_seconds.append(time.monotonic() - start_time)
                index = random.randrange(self.block_count)
                file.seek(index * MIB)
                file.write(self.generate_bytes(f"rewrite {index}", RECORD_SIZE))
                os.fsync(file.fileno())
                rewritten_indexes.append(index)
        return {"rewritten_indexes": rewritten_indexes, "append_seconds": sorted(append_seconds)}

    def verify_blocks(self, indexes: range, rewritten_indexes: list[int]) -> int:
        """Compare the blocks, and the appended records after the last; return the byte count."""
        rewritten_set = set(rewritten_indexes)
        with open(self.path, "rb") as file:
            file.seek(indexes.start * MIB)
            for index in indexes:
                expected = self.generate_bytes(f"block {index}", MIB)
                if index in rewritten_set:
                    expected = (self.generate_bytes(f"rewrite {index}", RECORD_SIZE)
                                + expected[RECORD_SIZE:])
                if file.read(MIB) != expected:
                    raise RuntimeError(f"block index={index} has wrong bytes")
            if indexes.stop == self.block_count and file.read() != b"".join(
                    self.generate_bytes(f"record {index}", RECORD_SIZE)
                    for index in range(len(rewritten_indexes))):
                raise RuntimeError("the appended records have wrong bytes")
            return file.tell() - indexes.start * MIB


def measure_large_file(group: Group, arguments: argparse.Namespace) -> None:
    """F1: all ranks write one file of --mebibytes, which migrates while a job on rank 0 writes.
    The last rank runs --kill-command KILL_DELAY_SECONDS into the first migration."""
    seed = group.exchange_values(random.getrandbits(32))[0]
    file = LargeFile(group.root / "large", arguments.mebibytes, seed)
    indexes = file.list_blocks(group.rank, group.size)
    group.print_result("write", group.measure_phase(
        lambda: time_call(lambda: file.write_blocks(indexes), 0, len(indexes) * MIB)))
    if arguments.kill_command and group.rank == group.size - 1:
        threading.Timer(KILL_DELAY_SECONDS, subprocess.run, [arguments.kill_command],
                        {"shell": True, "check": True}).start()
    is_done = threading.Event()
    with ThreadPoolExecutor() as executor:
        future = executor.submit(file.run_job, is_done) if group.rank == 0 else None
        try:
            for policy in arguments.policies:
                group.print_result(policy, group.measure_migration(policy, file.path))
        finally:
            is_done.set()
    job = future.result() if future else {}
    if seconds := job.pop("append_seconds", None):
        group.print_result("appends", {"count": len(seconds), **{
            f"{name}_ms": round(seconds[int(quantile * (len(seconds) - 1))] * 1e3, 1)
            for name, quantile in [("p50", 0.5), ("p99", 0.99), ("max", 1)]}})
    rewritten_indexes = group.exchange_values(job)[0]["rewritten_indexes"]
    # Each rank reads the range of another, so its own page cache cannot answer.
    indexes = file.list_blocks((group.rank + 1) % group.size, group.size)
    verified_bytes = file.verify_blocks(indexes, rewritten_indexes)
    group.print_result("verified_bytes", sum(group.exchange_values(verified_bytes)))


def measure_metadata(group: Group, arguments: argparse.Namespace) -> None:
    """Each rank creates --files empty files in 32 threads, and checks the listings."""
    stream_count = 32
    names = [str(index) for index in range(arguments.files // stream_count)]
    directories = [group.root / f"{group.rank}-{index}" for index in range(stream_count)]

    def create_files(directory: Path) -> None:
        for name in names:
            os.mknod(directory / name)

    for directory in directories:
        directory.mkdir()
    with ThreadPoolExecutor(stream_count) as executor:
        group.print_result("create", group.measure_phase(lambda: time_call(
            lambda: list(executor.map(create_files, directories)), len(names) * stream_count, 0)))
    if any(sorted(os.listdir(directory)) != sorted(names) for directory in directories):
        raise RuntimeError(f"a directory of rank={group.rank} has a wrong listing")
    group.print_result("verified_ranks", len(group.exchange_values()))


SCENARIOS = {"network": measure_network, "throughput": measure_throughput, "swaps": measure_swaps,
             "metadata": measure_metadata, "large-file": measure_large_file}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("directory", type=Path, help="a new directory on the mount")
    parser.add_argument("--rank", type=int, required=True, help="from 0 to RANKS - 1")
    parser.add_argument("--ranks", type=int, required=True)
    parser.add_argument("--files", type=int, default=2, help="on each rank")
    parser.add_argument("--mebibytes", type=int, default=1024)
    parser.add_argument("--policies", nargs="*", default=["capacity", "archive"])
    parser.add_argument("--swap-rate", type=int, default=50000, help="files per second")
    parser.add_argument("--kill-command", help="kills a depot; for large-file, a migrator")
    parser.add_argument("--interface", required=True, help="the network interface to observe")
    parser.add_argument("--migrator-metrics", help="HOST:PORT of this host's migrator, if any")
    parser.add_argument("--host", default=socket.gethostname(), help="for the network scenario")
    parser.add_argument("--port", type=int, default=7100, help="for the network scenario")
    arguments = parser.parse_args()
    group = Group(arguments.directory, arguments.rank, arguments.ranks, arguments.interface,
                  arguments.migrator_metrics)
    SCENARIOS[arguments.scenario](group, arguments)


if __name__ == "__main__":
    main()
