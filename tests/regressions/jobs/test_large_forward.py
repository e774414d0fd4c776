"""A recursive job on a directory whose files were moved in from a directory on another shard."""

import pytest

from support import create_directory_on_shard, format_result, make_depot_option


@pytest.mark.parametrize("file_count", [129, 600])
def test_job_migrates_moved_files(cluster, file_count):
    """A job ends if more files than kMaxInodesPerCommand have their inodes on one other shard."""
    cluster.create("--no-throttle", "--meta-shards=2", "--depot-capacity=128MiB",
                   make_depot_option(ssd=3, capacity=9))
    source = create_directory_on_shard(cluster.mounts[0], "incoming", 0)
    target = create_directory_on_shard(cluster.mounts[0], "results", 1)
    for index in range(file_count):
        (source / str(index)).write_bytes(b"content")
        (source / str(index)).rename(target / str(index))
    result = cluster.run_exnode("migrate", target, "--recursive", "--policy=capacity", "--wait",
                                timeout=120, check=False)
    assert result.returncode == 0, (
        f"{format_result(result)}; {cluster.run_exnode('job', 'list').stdout}")
