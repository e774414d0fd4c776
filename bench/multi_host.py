"""Benchmarks that run on many hosts at once. Start it on every mount host with a distinct --rank.

The ranks synchronize through files on the mount. Rank 0 migrates and prints one JSON result; any
rank fails on a wrong answer.
"""

import argparse
import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bench.jobs import Workload
from harness.cluster import Json, migrate_paths, run_exnode_json, wait_until

MIB = 1 << 20
RECORD_SIZE = 4096


class Group:
    """The ranks of one run."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.rank: int = arguments.rank
        self.size: int = arguments.ranks
        self.root: Path = arguments.directory / "data"
        self.exchange_directory: Path = arguments.directory / "exchange"
        self.exchange_count = 0
        self.root.mkdir(parents=True, exist_ok=True)

    def exchange_values(self, value: object = None) -> list[Any]:
        """Wait for all ranks to call this; return the value of each."""
        self.exchange_count += 1
        directory = self.exchange_directory / str(self.exchange_count)
        directory.mkdir(parents=True, exist_ok=True)
        (directory / f"{self.rank}.tmp").write_text(json.dumps(value))
        (directory / f"{self.rank}.tmp").rename(directory / f"{self.rank}.json")
        wait_until(lambda: len(list(directory.glob("*.json"))) == self.size, 3000,
                   "all ranks arrive", interval=0.5)
        return [json.loads((directory / f"{rank}.json").read_text()) for rank in range(self.size)]

    def write_files(self, workload: Workload, file_count: int, total_bytes: int) -> Json:
        """Write one data set on each rank; return the total rates until the slowest is done."""
        self.exchange_values()
        start_time = time.monotonic()
        workload.write_files(file_count, total_bytes)
        return add_rates({"files": file_count * self.size, "bytes": total_bytes * self.size,
                          "seconds": max(self.exchange_values(time.monotonic() - start_time))})


def add_rates(result: Json) -> Json:
    return {"files": result["files"], "bytes": result["bytes"],
            "seconds": round(result["seconds"], 2),
            "mb_per_s": round(result["bytes"] / result["seconds"] / 1e6),
            "files_per_s": round(result["files"] / result["seconds"])}


def measure_throughput(group: Group, arguments: argparse.Namespace) -> Json:
    """Write --files files on each rank, migrate them all to 6+3 and 10+4, and verify them."""
    with Workload([group.root / str(group.rank)]) as workload:
        result = {"write": group.write_files(workload, arguments.files, arguments.mebibytes * MIB)}
        for policy in arguments.policies if group.rank == 0 else []:
            result[policy] = add_rates(migrate_paths(policy, group.root, timeout=3000))
        group.exchange_values()
        return {**result, "verified_bytes": sum(group.exchange_values(workload.verify_files()))}


def measure_swaps(group: Group, arguments: argparse.Namespace) -> Json:
    """F3: swap small files at full speed, then at --swap-rate while rank 0 measures latency."""
    with Workload([group.root / str(group.rank)]) as workload:
        result = {"write": group.write_files(workload, arguments.files,
                                             arguments.files * RECORD_SIZE)}
        if group.rank == 0:
            result["unlimited"] = add_rates(migrate_paths("capacity", group.root, timeout=3000))
            workload.start_jobs({"stat": 200, "chmod": 50, "rename": 25, "list": 2})
            time.sleep(10)
            workload.set_label("idle")
            time.sleep(30)
            workload.set_label("migrating")
            result["limited"] = add_rates(run_exnode_json(
                "migrate", group.root, "--policy", "archive", "--recursive", "--wait",
                "--bandwidth-limit", arguments.swap_rate * RECORD_SIZE, timeout=3000))
            latencies = workload.stop_jobs()
            result.update(idle=latencies["idle"], migrating=latencies["migrating"])
            print(json.dumps(result), flush=True)
        group.exchange_values()
        return {**result, "verified_bytes": sum(group.exchange_values(workload.verify_files()))}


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


def measure_large_file(group: Group, arguments: argparse.Namespace) -> Json:
    """F1: all ranks write one file of --mebibytes, which migrates while a job on rank 0 writes."""
    seed = group.exchange_values(random.getrandbits(32))[0]
    file = LargeFile(group.root / "large", arguments.mebibytes, seed)
    start_time = time.monotonic()
    file.write_blocks(file.list_blocks(group.rank, group.size))
    result: Json = {"write_seconds": max(group.exchange_values(time.monotonic() - start_time))}
    job: Json = {}
    if group.rank == 0:
        is_done = threading.Event()
        with ThreadPoolExecutor() as executor:
            future = executor.submit(file.run_job, is_done)
            try:
                for policy in arguments.policies:
                    print(f"Migrating to {policy}", flush=True)
                    result[policy] = add_rates(migrate_paths(policy, file.path, timeout=3000))
            finally:
                is_done.set()
        job = future.result()
        seconds = job.pop("append_seconds")
        result["appends"] = {"count": len(seconds), **{
            f"{name}_ms": round(seconds[int(quantile * (len(seconds) - 1))] * 1e3, 1)
            for name, quantile in [("p50", 0.5), ("p99", 0.99), ("max", 1)]}}
        print(json.dumps(result), flush=True)
    rewritten_indexes = group.exchange_values(job)[0]["rewritten_indexes"]
    # Each rank reads the range of another, so its own page cache cannot answer.
    indexes = file.list_blocks((group.rank + 1) % group.size, group.size)
    verified_bytes = file.verify_blocks(indexes, rewritten_indexes)
    return {**result, "verified_bytes": sum(group.exchange_values(verified_bytes))}


def measure_rebuild(group: Group, arguments: argparse.Namespace) -> Json:
    """With --ranks 1, on a filled cluster: time the rebuild of a depot that you kill meanwhile."""
    def fetch_status() -> Json:
        return run_exnode_json("status", "--mount", group.root)

    def list_lost_depots() -> list[Json]:
        return [depot for depot in fetch_status()["depots"] if depot["state"] == "lost"]

    used_bytes = {depot["name"]: depot["used_bytes"] for depot in fetch_status()["depots"]}
    wait_until(list_lost_depots, 300, "a depot is lost")
    start_time = time.monotonic()
    wait_until(lambda: bool(fetch_status()["degraded_segments"]), 60, "the rebuild begins")
    wait_until(lambda: not fetch_status()["degraded_segments"], 3000, "the rebuild ends")
    seconds = time.monotonic() - start_time
    lost_bytes = sum(used_bytes[depot["name"]] for depot in list_lost_depots())
    return {"bytes": lost_bytes, "seconds": round(seconds, 1),
            "mb_per_s": round(lost_bytes / seconds / 1e6),
            "fsck": run_exnode_json("fsck", group.root)}


SCENARIOS = {"throughput": measure_throughput, "swaps": measure_swaps,
             "large-file": measure_large_file, "rebuild": measure_rebuild}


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
    arguments = parser.parse_args()
    group = Group(arguments)
    result = SCENARIOS[arguments.scenario](group, arguments)
    if group.rank == 0:
        print(json.dumps({"scenario": arguments.scenario, "ranks": group.size, **result}))


if __name__ == "__main__":
    main()
