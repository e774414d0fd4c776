"""A lookup that waits for a shard or a user's limit must not block other names of its directory."""

import os
import signal
import subprocess
import time

import pytest

from support import (TIMEOUT_EXIT_CODE, USER_ID, check_precondition, create_directory,
                     make_depot_option, measure_seconds, run_command, start_workers, switch_user,
                     wait_until)

SHARD_SHIFT = 48


def start_cluster(cluster):
    """Returns the name of one top-level directory for each shard. Mount 0 has looked up neither."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--meta-nodes=6", "--meta-shards=2",
                   make_depot_option(ssd=4), mount_count=2, lease_seconds=60)
    directories = [create_directory(cluster.mounts[1] / f"project{index}") for index in range(4)]
    for directory in directories:
        (directory / "file").write_text("content")
    names = {directory.stat().st_ino >> SHARD_SHIFT: directory.name for directory in directories}
    check_precondition(len(names) == 2, f"the directories are not on both shards: {names}")
    return names[0], names[1]


def kill_majority_of_shard_1(cluster):
    """Kills two voters of shard 1, and leaves shard 0 its majority."""
    nodes = cluster.get_processes().values()
    voters = sorted((node for node in nodes if 1 in node["voter_of"]),
                    key=lambda node: len(node["voter_of"]))
    check_precondition(voters[0]["voter_of"] == [1], "both shards have the same voters")
    cluster.kill_by_name(voters[0]["name"], voters[1]["name"])
    time.sleep(4)


def start_process(*arguments):
    return subprocess.Popen(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


@pytest.mark.parametrize("has_blocked_lookup", [pytest.param(True, id="blocked_lookup"),
                                                pytest.param(False, id="control")])
def test_file_on_available_shard_is_readable(cluster, has_blocked_lookup):
    """The root directory, the project directory and the file are all on shard 0, which works."""
    available_name, unavailable_name = start_cluster(cluster)
    kill_majority_of_shard_1(cluster)
    if has_blocked_lookup:
        blocked_process = start_process("stat", cluster.mounts[0] / unavailable_name)
        time.sleep(1)
        check_precondition(blocked_process.poll() is None, "stat did not wait for shard 1")
    result = run_command("cat", cluster.mounts[0] / available_name / "file", timeout=15,
                         check=False)
    assert result.returncode != TIMEOUT_EXIT_CODE, "cat of a file on shard 0 took over 15 s"
    assert result.stdout == "content"


@pytest.mark.parametrize("process_count", [pytest.param(2, id="second_caller"),
                                           pytest.param(1, id="control")])
def test_sigkill_ends_waiting_lookup(cluster, process_count):
    """SIGKILL ends the last of `process_count` lookups of different names on shard 1."""
    start_cluster(cluster)
    paths = [cluster.mounts[0] / path.name for path in cluster.mounts[1].iterdir()
             if path.stat().st_ino >> SHARD_SHIFT == 1]
    check_precondition(len(paths) >= 2, "shard 1 has fewer than 2 directories")
    kill_majority_of_shard_1(cluster)
    for path in paths[:process_count]:
        process = start_process("stat", path)
        time.sleep(1)
    check_precondition(process.poll() is None, "stat did not wait for shard 1")
    process.send_signal(signal.SIGKILL)
    has_exited = wait_until(lambda: process.poll() is not None, 15)
    assert has_exited, ("stat survived SIGKILL for 15 s, in "
                        + open(f"/proc/{process.pid}/wchan").read())


@pytest.mark.parametrize("limited_directory", [pytest.param("software", id="same_directory"),
                                               pytest.param("scratch", id="control")])
def test_limit_delays_no_other_user(cluster, limited_directory):
    """32 processes of a limited user look up absent names, as an import search does."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(ssd=3),
                   mount_count=2)
    for name in "software", "scratch":
        create_directory(cluster.mounts[1] / name)
    (cluster.mounts[1] / "software/library").touch()
    cluster.run_exnode("limit", "set", "--user", USER_ID, "--operations", 2)
    time.sleep(3)
    directory = os.open(cluster.mounts[0] / limited_directory, os.O_PATH)

    def look_up_absent_names(worker_index):
        switch_user(USER_ID)
        for index in range(1000):
            os.access(f"module-{worker_index}-{index}", os.F_OK, dir_fd=directory)

    start_workers(look_up_absent_names, 32)
    time.sleep(5)
    seconds = measure_seconds(os.stat, cluster.mounts[0] / "software/library")
    assert seconds < 3, f"a stat by root, which has no limit, took {seconds:.1f} s"
