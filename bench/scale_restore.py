"""One metadata node with many inodes: the archiver's first copy, the archive's size and a restore.

Prints one line of JSON for each step; fails on any wrong answer.
"""

import time
from contextlib import suppress
from pathlib import Path

from bench.metadata_load import MetadataLoad
from bench.scale_support import (add_files, create_parser, create_top_directories, print_result,
                                 run_temporary_cluster)
from harness.cluster import Cluster, run_exnode, wait_until
from harness.faults import erase_disk

SHARD_COUNT = 8
# The files' bytes do not exist, so the depots stay down; the long period prevents repairs.
CLUSTER_OPTIONS = ["--meta-nodes", 1, "--meta-shards", SHARD_COUNT, "--lease-period", "2h",
                   "--migrators", 0, "--archiver"]
TIMEOUT = 3600


def sum_file_sizes(directory: Path, pattern: str = "*") -> int:
    byte_count = 0
    for path in [*directory.glob(f"*/*/{pattern}"), *directory.glob(f"*/*/*.checkpoint/{pattern}")]:
        with suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count


def measure_first_copy(cluster: Cluster, archive: Path) -> None:
    cluster.start_process("meta0")
    start_time = time.monotonic()
    cluster.start_process("archiver0")
    wait_until((archive / "restore_point").exists, TIMEOUT, "the first restore point exists")
    copied_bytes = sum_file_sizes(archive, "*.changes")
    print_result("first_copy", seconds=time.monotonic() - start_time, bytes=copied_bytes)
    wait_until(lambda: sum_file_sizes(archive, "*.changes") < SHARD_COUNT << 20, TIMEOUT,
               "the copy is merged into checkpoints", interval=0.5)
    print_result("merged", seconds=time.monotonic() - start_time, bytes=sum_file_sizes(archive))


def measure_restore(cluster: Cluster) -> None:
    cluster.stop()
    erase_disk(cluster.get_processes()["meta0"])
    start_time = time.monotonic()
    run_exnode("cluster", "restore", cluster.directory, timeout=TIMEOUT)
    print_result("restored", seconds=time.monotonic() - start_time)
    cluster.start_process("meta0")
    wait_until(lambda: len(cluster.get_processes()["meta0"]["leader_of"]) == SHARD_COUNT, TIMEOUT,
               "meta0 leads every shard")
    print_result("serving", seconds=time.monotonic() - start_time)
    wait_until(lambda: "repaired the namespace with 0 changes" in cluster.read_logs("meta0"),
               TIMEOUT, "the namespace is checked", interval=0.5)
    print_result("namespace_checked", seconds=time.monotonic() - start_time)
    with MetadataLoad(cluster.get_config_path("mount0"), 1) as load:
        print_result("scan", listed_file_count=load.file_count, **load.run_command("scan"))


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--files", type=int, default=10_000_000)
    arguments = parser.parse_args()
    with run_temporary_cluster(arguments.directory, *CLUSTER_OPTIONS) as cluster:
        create_top_directories(cluster, SHARD_COUNT, "capacity")
        cluster.stop_processes("archiver0")
        run_exnode("archiver", "detach", "--mount", cluster.mounts[0])
        erase_disk(cluster.get_processes()["archiver0"])
        add_files(cluster, arguments.files)
        measure_first_copy(cluster, cluster.get_data_directory("archiver0"))
        measure_restore(cluster)


if __name__ == "__main__":
    main()
