"""The rebuild of one of 600 throttled depots, as a share of what its sources can supply.

A full tier would take terabytes, so only the 6+3 segments with a fragment on that depot exist. They
hold zeros in sparse files. Prints one line of JSON for each step; fails on any wrong answer.
"""

import argparse
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.scale_support import (add_files, create_parser, create_top_directories, print_result,
                                 run_temporary_cluster)
from harness.cluster import Cluster, fetch_metrics, poll_status, sum_samples, wait_until

LOST_DEPOT = "capacity-0"
DATA_COUNT = 6
# For the extrapolation.
DEPOT_BYTES, DISK_BYTES_PER_SECOND = 100e12, 250e6


def throttle_depots(cluster: Cluster, megabytes_per_second: float) -> None:
    """Give each depot of the stopped `cluster` a device of its own."""
    for depot in cluster.list_processes(role="depot"):
        path = cluster.get_config_path(depot["name"])
        text = re.sub(r"(?m)^pacing_state_file = .*$", "", path.read_text())
        path.write_text(f"{text}\nbandwidth_limit = {int(megabytes_per_second * 1e6)}\n")


def count_allocations(cluster: Cluster) -> dict[str, int]:
    return {depot["name"]: len(os.listdir(Path(depot["data_dir"], "allocations")))
            for depot in cluster.list_processes(role="depot")}


def verify_files(cluster: Cluster, file_count: int, file_size: int) -> None:
    """Read a sample of the files; each rebuilt fragment has also matched its checksum."""
    paths = sorted(cluster.mounts[0].glob("population-*/*/*"))
    assert len(paths) == file_count
    with ThreadPoolExecutor(16) as executor:
        assert all(executor.map(lambda path: path.read_bytes() == bytes(file_size), paths[::32]))


def measure_rebuild(cluster: Cluster, arguments: argparse.Namespace) -> None:
    initial_counts = count_allocations(cluster)
    fragment_count = initial_counts.pop(LOST_DEPOT)
    source_count = sum(count > 0 for count in initial_counts.values())
    cluster.kill_by_name(LOST_DEPOT)
    wait_until(lambda: f"{LOST_DEPOT} " in "".join(
        line for line in cluster.read_logs("meta*").splitlines() if "STATE_LOST" in line),
        120, f"{LOST_DEPOT} is lost", 0.1)
    start_time = time.monotonic()
    wait_until(lambda: cluster.sum_metric("exnode_meta_degraded_segments", role="meta") > 0, 30,
               "the rebuild has begun", 0.1)
    backlog: list[tuple[float, float]] = []

    def has_ended() -> bool:
        count = cluster.sum_metric("exnode_meta_degraded_segments", role="meta")
        backlog.append((time.monotonic(), count))
        return count == 0

    wait_until(has_ended, 900, "the rebuild has ended", 0.2)
    seconds = time.monotonic() - start_time
    tenth_seconds = [next(when for when, count in backlog if count <= fragment_count * tenth / 10)
                     - start_time for tenth in range(9, -1, -1)]
    one_depot_seconds = fragment_count * arguments.fragment_length / (arguments.throttle * 1e6)
    # A real depot has a thousand times as many fragments, so the start and the end do not count.
    depot_rates = 0.6 * one_depot_seconds / (tenth_seconds[7] - tenth_seconds[1])
    final_counts = count_allocations(cluster)
    busy_shares = sorted(
        sum_samples(fetch_metrics(depot["metrics_address"]), "exnode_depot_bytes_total")
        / (arguments.throttle * 1e6 * seconds)
        for depot in cluster.list_processes(role="depot", running=True))[-source_count:]
    print_result("rebuild", fragment_count=fragment_count, seconds=seconds,
                 source_count=source_count,
                 target_count=sum(final_counts[name] > count
                                  for name, count in initial_counts.items()),
                 multiple_of_one_depot=depot_rates,
                 share_of_supply=depot_rates / (source_count / DATA_COUNT),
                 overall_multiple_of_one_depot=one_depot_seconds / seconds,
                 seconds_by_tenth=[round(value, 1) for value in tenth_seconds],
                 busy_share_by_tenth=[round(share, 2) for share in
                                      busy_shares[::-(source_count // 10)]],
                 extrapolated_hours=DEPOT_BYTES / (depot_rates * DISK_BYTES_PER_SECOND) / 3600,
                 hedged_reads=cluster.sum_metric("exnode_client_hedged_reads_total",
                                                 role="migrator"),
                 failed_claims=cluster.read_logs("migrator*").count("claim failed"))
    verify_files(cluster, fragment_count, DATA_COUNT * arguments.fragment_length)
    report = cluster.run_fsck()
    assert report["degraded_segments"] == report["missing_allocations"] == 0, report


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--depots", type=int, default=600)
    parser.add_argument("--throttle", type=float, default=16, help="MB/s of each depot")
    parser.add_argument("--fragments", type=int, default=2000, help="a multiple of 1000")
    parser.add_argument("--fragment-length", type=int, default=8 << 20, help="in bytes")
    parser.add_argument("--migrators", type=int, default=32)
    parser.add_argument("--partitions", type=int, default=16, help="0 places on --rings instead")
    parser.add_argument("--rings", type=int, default=4)
    arguments = parser.parse_args()
    with run_temporary_cluster(arguments.directory, "--depots",
                               f"ssd=0,capacity={arguments.depots},archive=0", "--meta-shards", 4,
                               "--migrators", arguments.migrators, "--no-throttle",
                               "--lease-period", "20s") as cluster:
        create_top_directories(cluster, 4, "capacity")
        add_files(cluster, arguments.fragments, "--store-allocations", "--common-depot", LOST_DEPOT,
                  f"--fragment-length={arguments.fragment_length}",
                  f"--partitions={arguments.partitions}", f"--rings={arguments.rings}")
        throttle_depots(cluster, arguments.throttle)
        cluster.start()
        wait_until(lambda: all(depot["state"] == "up"
                               for depot in poll_status(cluster.mounts[0])["depots"]),
                   120, "all depots are up", 1)
        measure_rebuild(cluster, arguments)


if __name__ == "__main__":
    main()
