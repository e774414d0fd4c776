"""F2 with millions of allocations: renewal cost, crashed migrators, and a long metadata outage.

Prints one line of JSON for each step; fails if referenced space is freed or an orphan stays.
"""

import os
import subprocess
import time

from bench.jobs import Workload
from bench.scale_support import (add_files, create_parser, create_top_directories,
                                 get_private_megabytes, measure_cores, print_result,
                                 run_temporary_cluster)
from harness.cluster import Cluster, migrate_paths, run_exnode, run_exnode_json, wait_until
from harness.faults import pause_processes

SHARD_COUNT = 8
LEASE_PERIOD_SECONDS = 20
ALLOCATIONS_PER_FILE = 5  # A 10+4 segment of less than one cell has one data fragment.


def count_allocations(cluster: Cluster) -> int:
    return int(cluster.sum_metric("exnode_depot_allocations", role="depot"))


def measure_renewal(cluster: Cluster) -> None:
    start_time = time.monotonic()
    cluster.start()
    start_seconds = time.monotonic() - start_time
    time.sleep(LEASE_PERIOD_SECONDS / 2)
    depots = cluster.list_processes(role="depot", tier="archive")
    metric = "exnode_depot_renewal_requests_total"
    start_count = cluster.sum_metric(metric, tier="archive")
    cores = measure_cores(depots + cluster.list_processes(role="meta"), LEASE_PERIOD_SECONDS)
    request_count = cluster.sum_metric(metric, tier="archive") - start_count
    print_result("steady_renewal", allocations=count_allocations(cluster), depots=len(depots),
                 start_seconds=start_seconds, cores_per_depot=cores["depot"] / len(depots),
                 meta_cores=cores["meta"], depot_mb=get_private_megabytes(depots),
                 requests_per_depot_second=request_count / len(depots) / LEASE_PERIOD_SECONDS)


def leave_orphans(cluster: Cluster, workload: Workload) -> None:
    """Delete files, and kill the migrators while they have unswapped segments."""
    top_directory = cluster.mounts[0] / "population-0"
    directories = [top_directory / name for name in os.listdir(top_directory)[:8]]
    subprocess.run(["rm", "-r", *directories], check=True, timeout=600)
    migrators = cluster.list_processes(role="migrator")
    start_count = cluster.sum_metric("exnode_depot_allocations", tier="capacity")
    run_exnode("migrate", workload.roots[0], "--policy", "capacity", "--recursive")
    wait_until(lambda: cluster.sum_metric("exnode_depot_allocations", tier="capacity")
               > start_count, 60, "a migrator has written a segment", 0)
    cluster.kill_processes(migrators)


def measure_outage(cluster: Cluster) -> None:
    with pause_processes(cluster.list_processes(role="meta")):
        time.sleep(3)  # Depots finish the releases that they have already received.
        outage_count = count_allocations(cluster)
        time.sleep(2 * LEASE_PERIOD_SECONDS)
        count = count_allocations(cluster)
    assert count >= outage_count, f"the allocation count fell from {outage_count} to {count}"
    return_time = last_release_time = time.monotonic()
    while time.monotonic() < return_time + 1.5 * LEASE_PERIOD_SECONDS:
        previous_count, count = count, count_allocations(cluster)
        if count < previous_count:
            last_release_time = time.monotonic()
    # No release follows `last_release_time`, so a clean report also holds for that time.
    fsck_time = time.monotonic()
    report = run_exnode_json("fsck", cluster.mounts[0], timeout=3600, check=False)
    print_result("outage", allocations_during_outage=outage_count, released=outage_count - count,
                 last_release_seconds=last_release_time - return_time, fsck=report,
                 fsck_seconds=time.monotonic() - fsck_time)
    assert count < outage_count and count_allocations(cluster) == count
    assert not any(report[name] for name in ("missing_allocations", "orphan_allocations",
                                             "degraded_segments", "namespace_errors"))


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--allocations", type=int, default=10_100_000,
                        help="sparse files; each takes about 1 KB of kernel memory on tmpfs")
    arguments = parser.parse_args()
    file_count = arguments.allocations // ALLOCATIONS_PER_FILE
    with run_temporary_cluster(arguments.directory, "--meta-shards", SHARD_COUNT,
                               "--lease-period", f"{LEASE_PERIOD_SECONDS}s") as cluster:
        create_top_directories(cluster, SHARD_COUNT, "archive")
        for total_count in (file_count // 10, file_count):
            add_files(cluster, total_count, "--store-allocations")
            measure_renewal(cluster)
        with Workload([cluster.mounts[0] / "data"]) as workload:
            workload.write_files(8, 1 << 30)
            leave_orphans(cluster, workload)
            measure_outage(cluster)
            cluster.start()
            migrate_paths("capacity", workload.roots[0])
            print_result("migration_finished", verified_bytes=workload.verify_files())


if __name__ == "__main__":
    main()
