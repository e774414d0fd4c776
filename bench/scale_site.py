"""Projects and the change feed with many files: reading the feed, scan, usage and `df`.

Prints one line of JSON for each step; fails on any wrong answer.
"""

import os
import subprocess
import time
from collections.abc import Callable
from typing import TypeVar

from bench.scale_inodes import CLUSTER_OPTIONS, SHARD_COUNT
from bench.scale_support import (add_files, create_parser, create_top_directories, print_result,
                                 run_temporary_cluster)
from harness.cluster import BIN_DIRECTORY, Cluster, Json, wait_until

Value = TypeVar("Value")


def time_step(step: str, function: Callable[[], Value]) -> Value:
    start_time = time.monotonic()
    value = function()
    print_result(step, seconds=time.monotonic() - start_time)
    return value


def measure_feed(cluster: Cluster, cursor: str) -> int:
    """Read all changes after `cursor`, a million at a time, and return the number of creates."""
    create_count = change_count = 0
    seconds, has_more = 0.0, True
    while has_more:
        start_time = time.monotonic()
        output = subprocess.run(
            [BIN_DIRECTORY / "exnode", "changes", "--json", "--since", cursor, "--limit", "1000000",
             "--mount", cluster.mounts[0]], stdout=subprocess.PIPE, check=True).stdout
        seconds += time.monotonic() - start_time
        assert output.count(b'"path":"/population-') == output.count(b'"kind"')
        create_count += output.count(b'"kind":"create"')
        change_count += output.count(b'"kind"')
        has_more = b'"has_more":true' in output[-4096:]
        cursor = output[-4096:].split(b'"')[-2].decode()
    print_result("read_feed", change_count=change_count, changes_per_second=change_count / seconds)
    (cluster.mounts[0] / "population-0").chmod(0o750)
    batch = time_step("read_one_change", lambda: cluster.query_json("changes", "--since", cursor))
    assert len(batch["changes"]) == 1
    return create_count


def measure_project(cluster: Cluster, inode_count: int) -> None:
    time_step("create_project",
              lambda: cluster.run_exnode("project", "create", "all", ".", timeout=7200))
    cluster.run_exnode("quota", "set", "--project", "all", "--inodes", 2 * inode_count)
    usage: Json = time_step("usage", lambda: cluster.query_json("usage", "."))
    assert usage["inodes"] == inode_count
    assert time_step("df", lambda: os.statvfs(cluster.mounts[0])).f_ffree == inode_count


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--files", type=int, default=1_000_000, help="about 400 bytes of disk each")
    arguments = parser.parse_args()
    with run_temporary_cluster(arguments.directory, *CLUSTER_OPTIONS) as cluster:
        create_top_directories(cluster, SHARD_COUNT, "capacity")
        cluster.run_exnode("changes", "retention", "--keep", "36500d")
        cursor = cluster.query_json("changes")["cursor"]
        add_files(cluster, arguments.files, "--record-changes")
        cluster.start_processes(cluster.list_processes(name="meta0"))
        cluster.start_processes(cluster.list_processes(name="mount0"))
        create_count = measure_feed(cluster, cursor)
        assert create_count >= arguments.files
        measure_project(cluster, 1 + SHARD_COUNT + create_count)
        wait_until(lambda: cluster.query_json("top", "--once")["clients"]
                   or not os.statvfs(cluster.mounts[0]), 30, "top has the mount")
        time_step("top", lambda: cluster.query_json("top", "--once"))


if __name__ == "__main__":
    main()
