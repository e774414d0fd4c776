"""How long the creation of a snapshot takes and delays calls, by commit time and number of files.

Prints one line of JSON for each delay of the metadata disks' syncs. Needs root.
"""

import itertools
import os
import statistics
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.scale_support import add_files, create_parser, create_top_directories, print_result
from harness.cluster import run_exnode
from harness.faults import FaultyCluster

SHARD_COUNT = 8
# Each has one caller of each kind, since a kernel runs one rename between directories at a time.
MOUNT_COUNT = 4
WARM_UP_SECONDS = 3
Call = Callable[[int], object]


def prepare_calls(root: Path) -> dict[str, Call]:
    """Return a call that needs one shard, and one that needs two."""
    directories = [root / str(index) for index in range(8)]
    for directory in directories:
        directory.mkdir(parents=True)
    pair = list({directory.stat().st_ino >> 48: directory for directory in directories}.values())
    os.mknod(pair[0] / "moved")
    return {"create": lambda index: os.mknod(root / f"file{index}"),
            "rename": lambda index: os.rename(pair[index % 2] / "moved",
                                              pair[1 - index % 2] / "moved")}


def repeat_call(call: Call, stop_event: threading.Event) -> list[tuple[float, float]]:
    """Return the start time and the duration of each call."""
    samples = []
    for index in itertools.count():
        start_time = time.monotonic()
        call(index)
        samples.append((start_time, time.monotonic() - start_time))
        if stop_event.wait(0.002):
            break
    return samples


def measure_creations(cluster: FaultyCluster, delay_ms: int, snapshot_count: int) -> None:
    callers = [caller for mount in cluster.mounts
               for caller in prepare_calls(mount / f"{mount.name}-{delay_ms}").items()]
    stop_event = threading.Event()
    durations = []
    with (cluster.delay_syncs(cluster.list_processes(role="meta"), delay_ms),
          ThreadPoolExecutor(len(callers)) as executor):
        futures = [(kind, executor.submit(repeat_call, call, stop_event)) for kind, call in callers]
        try:
            time.sleep(WARM_UP_SECONDS)
            baseline_time = time.monotonic()
            time.sleep(4)
            first_creation_time = time.monotonic()
            for index in range(snapshot_count):
                start_time = time.monotonic()
                run_exnode("snapshot", "create", f"{delay_ms}-{index}",
                           "--mount", cluster.mounts[0])
                durations.append(time.monotonic() - start_time)
                time.sleep(0.3)
        finally:
            stop_event.set()
    max_latencies: dict[str, float] = {}
    for kind, future in futures:
        for start_time, duration in future.result():
            if start_time < baseline_time:
                continue
            name = f"{kind}_{'before' if start_time + duration < first_creation_time else 'during'}"
            max_latencies[name] = max(max_latencies.get(name, 0), round(duration * 1000, 1))
    print_result("creation", sync_delay_ms=delay_ms, median_seconds=statistics.median(durations),
                 max_seconds=max(durations), max_call_ms=max_latencies)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--files", type=int, default=0, help="inodes to add beforehand")
    parser.add_argument("--meta-nodes", type=int, default=3)
    parser.add_argument("--sync-delays", type=int, nargs="+", default=[0, 10, 30, 60, 150],
                        help="in milliseconds")
    parser.add_argument("--snapshots", type=int, default=10)
    arguments = parser.parse_args()
    # The added files have no bytes, so the depots stay down; the long period prevents repairs.
    options = ["--meta-nodes", arguments.meta_nodes, "--meta-shards", SHARD_COUNT,
               "--lease-period", "2h", "--migrators", 0, "--mounts", MOUNT_COUNT]
    with (tempfile.TemporaryDirectory(prefix="exnode-scale-", dir=arguments.directory) as path,
          FaultyCluster(Path(path), *options) as cluster):
        if arguments.files:
            create_top_directories(cluster, SHARD_COUNT, "capacity")
            add_files(cluster, arguments.files)
            for role in ("meta", "mount"):
                cluster.start_processes(cluster.list_processes(role=role))
        for delay_ms in arguments.sync_delays:
            measure_creations(cluster, delay_ms, arguments.snapshots)


if __name__ == "__main__":
    main()
