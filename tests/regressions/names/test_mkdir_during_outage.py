"""Directories of a healthy shard while shard 0 has no majority."""

import os
import time

from support import (check_precondition, create_directory, make_depot_option, run_command)

SHARD_SHIFT = 48


def open_directory_of_shard_1(cluster):
    """Starts the cluster, and returns each mount's descriptor of one directory on shard 1."""
    cluster.create("--no-throttle", "--meta-nodes=6", "--meta-shards=2", make_depot_option(ssd=4),
                   mount_count=2)
    directories = [create_directory(cluster.mounts[0] / str(index)) for index in range(2)]
    name = next(path.name for path in directories if path.stat().st_ino >> SHARD_SHIFT == 1)
    return [os.open(mount / name, os.O_RDONLY) for mount in cluster.mounts]


def kill_voters_of_shard_0(cluster):
    """Kills two voters of shard 0, and leaves shard 1 its majority."""
    voters = [process for process in cluster.get_processes().values() if 0 in process["voter_of"]]
    voters = sorted(voters, key=lambda process: len(process["voter_of"]))[:2]
    check_precondition(voters[0]["voter_of"] == [0], "both shards have the same voters")
    cluster.kill_by_name(*(process["name"] for process in voters))
    time.sleep(4)


def test_mkdir_avoids_unavailable_shard(cluster):
    """mkdir in a directory of shard 1 does not wait for shard 0."""
    directory, _ = open_directory_of_shard_1(cluster)
    kill_voters_of_shard_0(cluster)
    exit_codes = [run_command("mkdir", index, cwd=f"/proc/{os.getpid()}/fd/{directory}",
                              timeout=10, check=False).returncode for index in range(4)]
    assert exit_codes == [0] * 4, f"exit_codes={exit_codes}; 124 is a timeout after 10 s"
