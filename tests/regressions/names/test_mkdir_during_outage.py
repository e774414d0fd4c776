"""Directories of a healthy shard while shard 0 has no majority."""

import os
import signal
import time

from support import (call_with_timeout, check_precondition, create_directory, make_depot_option,
                     run_command, wait_until)

SHARD_SHIFT = 48


def open_directory_of_shard_1(cluster):
    """Starts the cluster, and returns each mount's descriptor of one directory on shard 1."""
    cluster.create("--no-throttle", "--meta-nodes=6", "--meta-shards=2", make_depot_option(ssd=4),
                   mount_count=2)
    directories = [create_directory(cluster.mounts[0] / str(index)) for index in range(2)]
    name = next(path.name for path in directories if path.stat().st_ino >> SHARD_SHIFT == 1)
    return [os.open(mount / name, os.O_RDONLY) for mount in cluster.mounts]


def select_voters_of_shard_0(cluster):
    """Returns two voters of shard 0, without which shard 1 has its majority."""
    voters = [process for process in cluster.get_processes().values() if 0 in process["voter_of"]]
    voters = sorted(voters, key=lambda node: (len(node["voter_of"]), 1 in node["leader_of"]))[:2]
    check_precondition(voters[0]["voter_of"] == [0], "both shards have the same voters")
    return voters


def kill_voters_of_shard_0(cluster):
    cluster.kill_by_name(*(process["name"] for process in select_voters_of_shard_0(cluster)))
    time.sleep(4)


def test_mkdir_avoids_unavailable_shard(cluster):
    """mkdir in a directory of shard 1 does not wait for shard 0."""
    directory, _ = open_directory_of_shard_1(cluster)
    kill_voters_of_shard_0(cluster)
    exit_codes = [run_command("mkdir", index, cwd=f"/proc/{os.getpid()}/fd/{directory}",
                              timeout=10, check=False).returncode for index in range(4)]
    assert exit_codes == [0] * 4, f"exit_codes={exit_codes}; 124 is a timeout after 10 s"


def test_mkdir_leaves_shard_that_has_just_failed(cluster):
    """J37: the mount has not noticed the outage, and chooses shard 0 for every second directory."""
    directory, other_directory = open_directory_of_shard_1(cluster)
    voters = select_voters_of_shard_0(cluster)
    names = ["0", "1", "2", "3"]

    def create_directories():
        for voter in voters:
            os.kill(voter["pid"], signal.SIGSTOP)
        for name in names:
            os.mkdir(name, dir_fd=directory)
        return True

    has_finished = call_with_timeout(create_directories, 45)
    for voter in voters:
        os.kill(voter["pid"], signal.SIGCONT)
    assert has_finished, "mkdir failed, or waited for shard 0"
    assert sorted(os.listdir(other_directory)) == names
    assert wait_until(lambda: cluster.run_exnode("fsck", check=False).returncode == 0, 60)
