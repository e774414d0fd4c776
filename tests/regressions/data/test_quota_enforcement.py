"""When a quota begins to apply, and on which shards."""

import os

import pytest

from support import (USER_ID, capture_error, create_directory_on_shard, create_file,
                     make_depot_option)


def test_quota_applies_when_its_command_returns(cluster):
    cluster.create("--no-throttle", "--meta-shards=2", make_depot_option(3))
    path = create_file(create_directory_on_shard(cluster.mounts[0], "remote", 1) / "file", b"", 0)
    for user_id in range(USER_ID, USER_ID + 5):
        cluster.run_exnode("quota", "set", "--user", user_id, "--inodes", 0)
        assert capture_error(os.chown, path, user_id, 0) == "EDQUOT"


@pytest.mark.xfail(reason="K50: each shard may use all that is left of a quota", strict=False)
def test_quota_is_exact_across_shards(cluster):
    cluster.create("--no-throttle", "--meta-shards=4", make_depot_option(3))
    paths = [create_file(create_directory_on_shard(cluster.mounts[0], str(shard), shard) / "file",
                         b"", 0) for shard in range(4)]
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--inodes", 1)
    errors = [capture_error(os.chown, path, USER_ID, 0) for path in paths]
    assert errors == [None, "EDQUOT", "EDQUOT", "EDQUOT"]
