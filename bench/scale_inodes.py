"""One metadata node with many inodes: size, cold latency, restart, scan and replica rebuild.

Prints one line of JSON for each step; fails on any wrong answer.
"""

import os
import time
from pathlib import Path

from bench.measurement import get_cpu_seconds
from bench.metadata_load import MetadataLoad
from bench.scale_support import (SITE_DEPOTS, add_files, create_parser, create_top_directories,
                                 get_config_path, get_private_megabytes, print_result,
                                 run_temporary_cluster)
from harness.cluster import Cluster, run_exnode, wait_until

SHARD_COUNT = 8
# The files' bytes do not exist, so the depots stay down; the long period prevents repairs.
CLUSTER_OPTIONS = ["--meta-nodes", 1, "--meta-shards", SHARD_COUNT, "--lease-period", "2h",
                   "--depots", SITE_DEPOTS, "--migrators", 0]


def list_store_files(cluster: Cluster) -> list[Path]:
    return [path for path in (cluster.directory / "data/meta0/shards").rglob("*") if path.is_file()]


def restart_cold(cluster: Cluster) -> float:
    """Kill the node, drop its files from the page cache, and time its return as every leader."""
    node = cluster.list_processes(name="meta0")
    cluster.kill_processes(row for row in node if row["running"])
    for path in list_store_files(cluster):
        with open(path, "rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    start_time = time.monotonic()
    cluster.start_processes(node)
    wait_until(lambda: len(cluster.list_processes(name="meta0")[0]["leader_of"]) == SHARD_COUNT,
               600, "meta0 leads every shard")
    return time.monotonic() - start_time


def measure_reads(cluster: Cluster, rate: float) -> None:
    restart_cold(cluster)
    with MetadataLoad(get_config_path(cluster, "mount0"), 16) as load:
        load.run_command("visit", rate=rate, seconds=2, write_fraction=1, is_uniform=True)
        print_result("restart_after_kill", seconds=restart_cold(cluster))
        node = cluster.list_processes(name="meta0")
        load.run_command("visit", rate=50, seconds=1, is_uniform=True)  # Sessions reconnect.
        print_result("cold_uniform", **load.run_command("visit", rate=rate, seconds=10,
                                                        is_uniform=True))
        start_cpu_seconds = get_cpu_seconds(node)
        print_result("scan", **load.run_command("scan"), node_mb=get_private_megabytes(node),
                     node_cpu_seconds=get_cpu_seconds(node) - start_cpu_seconds)
    cluster.kill_processes(node)  # Otherwise a compaction could delete a listed file.
    store_bytes = sum(path.stat().st_size for path in list_store_files(cluster))
    print_result("size", file_count=load.file_count, bytes_per_file=store_bytes / load.file_count)


def measure_rebuild(cluster: Cluster) -> None:
    """Time the copy of every shard to a new node, from a cold cache."""
    run_exnode("cluster", "up", cluster.directory, "--meta-nodes", 2)
    cluster.kill_processes(cluster.list_processes(role="depot"))
    restart_cold(cluster)
    nodes = cluster.list_processes(role="meta")
    start_time, start_cpu_seconds = time.monotonic(), get_cpu_seconds(nodes)
    run_exnode("meta", "add", get_config_path(cluster, "meta1"), cwd=cluster.directory / "mnt0")
    wait_until(lambda: len(cluster.list_processes(name="meta1")[0]["voter_of"]) == SHARD_COUNT,
               3600, "meta1 votes in every shard", 0.2)
    print_result("rebuild", seconds=time.monotonic() - start_time,
                 cpu_seconds=get_cpu_seconds(nodes) - start_cpu_seconds)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--files", type=int, default=1_000_000, help="about 300 bytes of disk each")
    parser.add_argument("--rate", type=float, default=1000, help="visits a second; 2 calls each")
    arguments = parser.parse_args()
    with run_temporary_cluster(arguments.directory, *CLUSTER_OPTIONS) as cluster:
        create_top_directories(cluster, SHARD_COUNT, "capacity")
        add_files(cluster, arguments.files)
        measure_reads(cluster, arguments.rate)
        measure_rebuild(cluster)


if __name__ == "__main__":
    main()
