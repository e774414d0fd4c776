"""Measure the calls whose cost can grow with the number of mounts, on new local clusters."""

import argparse
import fcntl
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import count
from multiprocessing.pool import Pool
from pathlib import Path
from typing import TypeVar

from bench.posix import Columns, Results, format_table
from harness.cluster import BIN_DIRECTORY, Cluster

Value = TypeVar("Value")

MIB = 1 << 20
FILE_COUNT = 3000
HOT_FILE_SIZE = 48 * MIB
SSD_DEPOTS = "ssd=6,capacity=0,archive=0"
TIMEOUT = 600


@contextmanager
def start_cluster(arguments: argparse.Namespace, program: Path, depots: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        cluster = Cluster(Path(directory), "--no-throttle", "--mounts", arguments.mounts,
                          "--depots", depots)
        cluster.binary = program
        with cluster:
            yield cluster


def start_pool(process_count: int) -> Pool:
    """The pool ends its processes by SIGTERM, for which they must not inherit the handler."""
    return Pool(process_count, signal.signal, (signal.SIGTERM, signal.SIG_DFL))


def run_processes(function: Callable[[Path], Value], paths: list[Path]) -> list[Value]:
    """Call `function` for all `paths` at once, each in a process of its own."""
    with start_pool(len(paths)) as pool:
        return pool.map_async(function, paths, chunksize=1).get(TIMEOUT)


def count_requests(cluster: Cluster) -> float:
    return cluster.sum_metric("exnode_meta_request_seconds_count", role="meta")


def increment_counter(deadline: float, path: Path) -> list[float]:
    """Return the duration of each increment under `flock`."""
    durations = []
    with path.open("r+b", buffering=0) as file:
        while (start_time := time.monotonic()) < deadline:
            fcntl.flock(file, fcntl.LOCK_EX)
            os.pwrite(file.fileno(), b"%08d" % (int(os.pread(file.fileno(), 8, 0)) + 1), 0)
            fcntl.flock(file, fcntl.LOCK_UN)
            durations.append(time.monotonic() - start_time)
    return durations


def measure_locks(arguments: argparse.Namespace, program: Path) -> Results:
    with start_cluster(arguments, program, SSD_DEPOTS) as cluster:
        paths = [mount / "counter" for mount in cluster.mounts]
        paths[0].write_bytes(b"0" * 8)
        initial_count, start_time = count_requests(cluster), time.monotonic()
        increment = partial(increment_counter, start_time + arguments.seconds)
        durations = [value for values in run_processes(increment, paths) for value in values]
        seconds = time.monotonic() - start_time
        request_count = count_requests(cluster) - initial_count
        if (counter := int(paths[0].read_bytes())) != len(durations):
            raise RuntimeError(f"{counter=}, expected {len(durations)}")
    return {"locks /s": counter / seconds, "requests per lock": request_count / counter,
            "longest lock s": max(durations)}


def create_files(cluster: Cluster) -> list[Path]:
    """Create a directory of FILE_COUNT empty files, and return its path on each mount."""
    directories = [mount / "files" for mount in cluster.mounts]
    directories[0].mkdir()
    for index in range(FILE_COUNT):
        os.mknod(directories[0] / f"file{index}")
    return directories


def stat_files(directory: Path) -> None:
    for index in range(FILE_COUNT):
        if size := (directory / f"file{index}").stat().st_size:
            raise RuntimeError(f"file{index} has {size=}, expected 0")


def measure_stats(arguments: argparse.Namespace, program: Path) -> Results:
    with start_cluster(arguments, program, SSD_DEPOTS) as cluster:
        directories = create_files(cluster)
        for _ in range(2):
            run_processes(stat_files, directories)
        initial_count, start_time = count_requests(cluster), time.monotonic()
        run_processes(stat_files, directories)
        stat_count = len(directories) * FILE_COUNT
        return {"warm stats /s": stat_count / (time.monotonic() - start_time),
                "requests per stat": (count_requests(cluster) - initial_count) / stat_count}


def list_repeatedly(deadline: float, directory: Path) -> float:
    """Return the entries a second of `ls -l`."""
    entry_count, start_time = 0, time.monotonic()
    while entry_count == 0 or time.monotonic() < deadline:
        result = subprocess.run(["ls", "-l", directory], capture_output=True, check=True,
                                timeout=TIMEOUT)
        if (file_count := result.stdout.count(b" file")) != FILE_COUNT:
            raise RuntimeError(f"the listing has {file_count=}, expected {FILE_COUNT}")
        entry_count += result.stdout.count(b"\n") - 1
    return entry_count / (time.monotonic() - start_time)


def create_repeatedly(deadline: float, directory: Path) -> int:
    """Return the number of files created, at most 20 a second."""
    for index in count():
        if (start_time := time.monotonic()) >= deadline:
            break
        os.mknod(directory / f"{os.getpid()}-{index}")
        time.sleep(max(0, start_time + 0.05 - time.monotonic()))
    return index


def measure_listings(arguments: argparse.Namespace, program: Path) -> Results:
    """List a directory alone, and while half of the mounts create files in it."""
    with start_cluster(arguments, program, SSD_DEPOTS) as cluster:
        *others, directory = create_files(cluster)
        idle_rate = list_repeatedly(time.monotonic() + arguments.seconds / 2, directory)
        writers = others[:arguments.mounts // 2]
        with start_pool(len(writers)) as pool:
            deadline = time.monotonic() + arguments.seconds
            counts = pool.map_async(partial(create_repeatedly, deadline), writers, chunksize=1)
            time.sleep(0.5)
            busy_rate = list_repeatedly(deadline - arguments.seconds / 2, directory)
            return {"ls -l idle /s": idle_rate, "ls -l beside creates /s": busy_rate,
                    "those creates /s": sum(counts.get(TIMEOUT)) / arguments.seconds}


def read_hot_file(path: Path) -> None:
    generator = random.Random(1)
    with path.open("rb", buffering=0) as file:
        for offset in range(0, HOT_FILE_SIZE, MIB):
            if file.read(MIB) != generator.randbytes(MIB):
                raise RuntimeError(f"{path=} has wrong bytes at {offset=}")


def measure_hot_file(arguments: argparse.Namespace, program: Path) -> Results:
    """Read one 6+3 file on all mounts at once, from depots of 12 MB/s."""
    with start_cluster(arguments, program, "ssd=6,capacity=24,archive=0") as cluster:
        paths = [mount / "inputs/file" for mount in cluster.mounts]
        paths[0].parent.mkdir()
        cluster.run_exnode("policy", "set", paths[0].parent, "capacity")
        paths[0].write_bytes(random.Random(1).randbytes(HOT_FILE_SIZE))
        cluster.add_setting([depot["name"] for depot in cluster.list_processes(tier="capacity")],
                            "bandwidth_limit = '12MB/s'")
        count_bytes = partial(cluster.sum_metric, "exnode_depot_bytes_total", tier="capacity")
        initial_bytes, start_time = count_bytes(), time.monotonic()
        run_processes(read_hot_file, paths)
        seconds = time.monotonic() - start_time
        depots = cluster.query_json("status", "--depots")["depots"]
        amplification = (count_bytes() - initial_bytes) / HOT_FILE_SIZE / len(paths)
        return {"hot file s": seconds, "depot bytes per byte": amplification,
                "impaired depots": sum("impaired" in depot.values() for depot in depots)}


GROUPS = {"locks": measure_locks, "stats": measure_stats, "listings": measure_listings,
          "hot_file": measure_hot_file}


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the cluster.
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", nargs="+", choices=GROUPS, default=list(GROUPS))
    parser.add_argument("--programs", nargs="+", type=Path, default=[BIN_DIRECTORY / "exnode"],
                        help="builds of exnode, which run alternately")
    parser.add_argument("--mounts", type=int, default=64)
    parser.add_argument("--seconds", type=float, default=10, help="of each timed row")
    parser.add_argument("--repeats", type=int, default=1, help="runs; prints medians and ranges")
    parser.add_argument("--directory", default="/dev/shm")
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    if arguments.mounts < 2 or arguments.repeats < 1:
        parser.error("expected --mounts of at least 2, and --repeats of at least 1")
    columns: Columns = {}
    for group in arguments.groups * arguments.repeats:
        for number, program in enumerate(arguments.programs, 1):
            for row, value in GROUPS[group](arguments, program.resolve()).items():
                columns.setdefault(f"build {number}", {}).setdefault(row, []).append(value)
    print(json.dumps(columns) if arguments.json else format_table(columns))


if __name__ == "__main__":
    main()
