"""Each daemon's memory while files, jobs, sessions and leaders are replaced as fast as possible.

The stored data stays constant, so any lasting growth is a leak. Prints one line of JSON for each
period, and one after an idle time; fails on any wrong answer.
"""

import fcntl
import itertools
import mmap
import os
import shutil
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from bench.scale_support import (create_parser, get_private_megabytes, print_result,
                                 run_temporary_cluster)
from harness.cluster import Cluster, Json, migrate_paths

MEASURED_NAMES = ("meta0", "mount0", "mount1", "migrator0", "ssd-0", "capacity-0")
RESTARTED_NAMES = ("mount2", "meta1", "migrator1", "mount2", "meta2", "ssd-1")
FILES_PER_DIRECTORY = 50
DIRECTORIES_PER_JOB = 4


def create_files(directory: Path, content: bytes) -> None:
    directory.mkdir()
    for index in range(FILES_PER_DIRECTORY):
        path = directory / f"temporary-{index}"
        with path.open("wb") as file:
            fcntl.lockf(file, fcntl.LOCK_EX)
            file.write(content)
            file.truncate()
        os.setxattr(path, "user.index", b"%d" % index)
        path.rename(directory / f"file-{index}")


def verify_files(directory: Path, content: bytes) -> None:
    paths = list(directory.iterdir())
    if len(paths) != FILES_PER_DIRECTORY:
        raise RuntimeError(f"{directory} has {len(paths)} files, expected {FILES_PER_DIRECTORY}")
    for path in paths:
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            if file.read() != content or mapping[:] != content:
                raise RuntimeError(f"{path} differs from the bytes that were written")


def replace_files(mounts: list[Path], worker_index: int, deadline: float) -> int:
    """Create files on mount 0, read them on mount 1, delete them on either; return their count."""
    count = 0
    while time.monotonic() < deadline:
        name, content = f"churn-{worker_index}-{count}", os.urandom(4096)
        create_files(mounts[0] / name, content)
        if count % DIRECTORIES_PER_JOB == 0:
            migrate_paths("capacity", mounts[0] / name)
        verify_files(mounts[1] / name, content)
        shutil.rmtree(mounts[count % 2] / name)
        count += 1
    return count * FILES_PER_DIRECTORY


def restart_processes(cluster: Cluster, interval: float, deadline: float) -> int:
    """Kill and start one of RESTARTED_NAMES after each `interval` seconds; return the count."""
    names = itertools.cycle(RESTARTED_NAMES)
    count = 0
    while time.monotonic() + interval < deadline:
        time.sleep(interval)
        processes = cluster.list_processes(name=next(names))
        cluster.kill_processes(processes)
        cluster.start_processes(processes)
        (cluster.mounts[2] / "session").write_bytes(b"Opens a session and a reservation.")
        count += 1
    return count


def measure_median_megabytes(processes: list[Json], sample_count: int) -> dict[str, float]:
    """Sample each process once a second."""
    samples: dict[str, list[float]] = {process["name"]: [] for process in processes}
    for _ in range(sample_count):
        time.sleep(1)
        for process in processes:
            samples[process["name"]].append(get_private_megabytes([process]))
    return {name: statistics.median_low(values) for name, values in samples.items()}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--periods", type=int, default=8)
    parser.add_argument("--period-seconds", type=int, default=240)
    parser.add_argument("--idle-seconds", type=int, default=150, help="after the last period")
    parser.add_argument("--restart-seconds", type=float, default=10, help="between two kills")
    parser.add_argument("--workers", type=int, default=8)
    arguments = parser.parse_args()
    with (run_temporary_cluster(arguments.directory, "--mounts", 3, "--lease-period", "5s",
                                "--no-throttle") as cluster,
          ProcessPoolExecutor(arguments.workers + 1) as pool):
        processes = [row for row in cluster.list_processes() if row["name"] in MEASURED_NAMES]
        deadline = time.monotonic() + arguments.periods * arguments.period_seconds
        restarts = pool.submit(restart_processes, cluster, arguments.restart_seconds, deadline)
        workers = [pool.submit(replace_files, cluster.mounts, index, deadline)
                   for index in range(arguments.workers)]
        for _ in range(arguments.periods):
            print_result("churn", mb=measure_median_megabytes(processes, arguments.period_seconds))
        print_result("totals", file_count=sum(worker.result() for worker in workers),
                     restart_count=restarts.result())
        time.sleep(arguments.idle_seconds)
        print_result("idle", mb=measure_median_megabytes(processes, 5))


if __name__ == "__main__":
    main()
