"""Quotas on the available shards while another shard has no majority."""

import os
import subprocess

import pytest

from support import (USER_ID, capture_error, check_precondition, create_directory, create_file,
                     make_depot_option, wait_until)

SHARD_SHIFT = 48


def start_two_shards(cluster):
    """Returns a directory on shard 0, after giving the user 2 inodes on shard 1."""
    cluster.create("--no-throttle", "--meta-nodes=6", "--meta-shards=2", make_depot_option(ssd=3))
    directories = [create_directory(cluster.mounts[0] / str(index)) for index in range(2)]
    directories.sort(key=lambda path: path.stat().st_ino)
    check_precondition([path.stat().st_ino >> SHARD_SHIFT for path in directories] == [0, 1],
                       "the directories are on one shard")
    for index in range(2):
        create_file(directories[1] / str(index), b"", USER_ID)
    (directories[0] / "probe").touch()
    return directories[0]


def kill_voters_of_shard_1(cluster):
    voters = [process for process in cluster.get_processes().values() if 1 in process["voter_of"]]
    voters = sorted(voters, key=lambda process: len(process["voter_of"]))[:2]
    check_precondition(voters[0]["voter_of"] == [1], "both shards have the same voters")
    cluster.kill_by_name(*(process["name"] for process in voters))


def set_inode_quota(cluster, directory, inode_count, expected_error):
    """Sets the quota, and waits until one more inode on shard 0 gives `expected_error`."""
    def has_expected_error():
        error = capture_error(os.chown, directory / "probe", USER_ID, USER_ID)
        os.chown(directory / "probe", 0, 0)
        return error == expected_error

    arguments = ["remove"] if inode_count is None else ["set", "--inodes", str(inode_count)]
    # After the change, the command waits for every shard to print the usage.
    subprocess.Popen([cluster.binary, "quota", *arguments, "--user", str(USER_ID), "--mount",
                      cluster.mounts[0]])
    assert wait_until(has_expected_error, 20), f"{inode_count=} does not give {expected_error}"


@pytest.mark.parametrize("is_set_before", [True, False])
def test_quota_changes_apply_during_outage(cluster, is_set_before):
    """Limits fall, rise and end. One from before the outage counts the unavailable shard."""
    directory = start_two_shards(cluster)
    if is_set_before:
        set_inode_quota(cluster, directory, 2, "EDQUOT")
    kill_voters_of_shard_1(cluster)
    if is_set_before:
        set_inode_quota(cluster, directory, 3, None)
    set_inode_quota(cluster, directory, 2 if is_set_before else 0, "EDQUOT")
    if not is_set_before:
        set_inode_quota(cluster, directory, 3, None)
        set_inode_quota(cluster, directory, 0, "EDQUOT")
    set_inode_quota(cluster, directory, None, None)
