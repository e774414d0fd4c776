"""Added metadata nodes and shards take their share of replicas, leaders and new directories."""

from collections import Counter

import pytest

from harness.cluster import run_exnode, wait_until

SHARD_SHIFT = 48
LARGE_SHARD_INODE_COUNT = 10200  # Above DirectoryPlacement::kInodeCountSlack.


def test_replicas_and_leaders_spread_over_added_nodes_and_shards(start_cluster):
    cluster = start_cluster("--meta-shards", 4, "--depots", "ssd=3", "--no-throttle")
    (cluster.mounts[0] / "file").write_bytes(b"written before the growth")
    run_exnode("cluster", "up", cluster.directory, "--meta-nodes", 6)
    for node in cluster.list_processes(role="meta")[3:]:
        run_exnode("meta", "add", node["config"], cwd=cluster.mounts[0])
    run_exnode("meta", "shards", 12, cwd=cluster.mounts[0])

    def is_balanced():
        nodes = cluster.list_processes(role="meta")
        leader_counts = [len(node["leader_of"]) for node in nodes]
        return ([len(node["voter_of"]) for node in nodes] == [6] * 6
                and sum(leader_counts) == 12 and 1 <= min(leader_counts) <= max(leader_counts) <= 3)

    wait_until(is_balanced, 120, "each node has 6 replicas and 1 to 3 leaders", 0.3)
    assert (cluster.mounts[0] / "file").read_bytes() == b"written before the growth"


@pytest.mark.in_memory
def test_new_directories_prefer_an_added_shard(start_cluster):
    cluster = start_cluster("--meta-shards", 1, "--meta-nodes", 1, "--depots", "ssd=3")
    root = cluster.mounts[0]
    for index in range(LARGE_SHARD_INODE_COUNT):
        (root / f"link{index}").symlink_to("target")
    run_exnode("meta", "shards", 2, cwd=root)
    wait_until(lambda: len(cluster.list_processes(role="meta")[0]["leader_of"]) == 2, 60,
               "shard 1 has a leader")
    directory_names = (f"directory{index}" for index in range(1_000_000))

    def count_directories_by_shard():
        paths = [root / next(directory_names) for _ in range(20)]
        for path in paths:
            path.mkdir()
        return Counter(path.stat().st_ino >> SHARD_SHIFT for path in paths)

    wait_until(lambda: count_directories_by_shard() == {0: 4, 1: 16}, 60,
               "shard 1 gets four of five new directories", 0.5)
