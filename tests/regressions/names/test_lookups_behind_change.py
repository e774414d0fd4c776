"""NL2, NL3: a waiting call and a change in its directory must not block other names."""

import itertools
import os
import time

import pytest

from names.test_serialized_lookups import kill_majority_of_shard_1, start_cluster, start_process
from support import (USER_ID, call_with_timeout, check_precondition, create_directory,
                     known_bug, make_depot_option, start_workers, switch_user, wait_until)


@pytest.mark.parametrize("mount_index", [
    pytest.param(1, id="remote_create"),
    pytest.param(0, id="local_create", marks=known_bug("NL2", is_race=True)),
    pytest.param(None, id="control")])
def test_file_on_available_shard_is_readable_after_change(cluster, mount_index):
    """The root directory, the new file and the file that is read are all on shard 0."""
    available_name, unavailable_name = start_cluster(cluster)
    kill_majority_of_shard_1(cluster)
    blocked_process = start_process("stat", cluster.mounts[0] / unavailable_name)
    time.sleep(1)
    check_precondition(blocked_process.poll() is None, "stat did not wait for shard 1")
    if mount_index is not None:
        start_process("sh", "-c", 'test -e "$0" || : > "$1"', cluster.mounts[0] / "new",
                      cluster.mounts[mount_index] / "new")
        time.sleep(1)
    path = cluster.mounts[0] / available_name / "file"
    assert call_with_timeout(path.read_text, 10) == "content", "the read took over 10 s"


@pytest.mark.parametrize("limited_directory", [pytest.param("scratch", id="same_directory"),
                                               pytest.param("home", id="control")])
def test_limited_creates_delay_no_other_user(cluster, limited_directory):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(ssd=3),
                   mount_count=2)
    for name in "scratch", "home":
        create_directory(cluster.mounts[1] / name).chmod(0o1777)
    (cluster.mounts[1] / "scratch/file").write_text("content")
    cluster.run_exnode("limit", "set", "--user", USER_ID, "--operations", 2)
    time.sleep(3)
    directory = os.open(cluster.mounts[0] / limited_directory, os.O_PATH)

    def create_files(worker_index):
        switch_user(USER_ID)
        for index in itertools.count():
            os.close(os.open(f"{worker_index}-{index}", os.O_CREAT, dir_fd=directory))

    def count_files():
        return len(os.listdir(cluster.mounts[1] / limited_directory))

    def is_throttled():
        return any(user["throttled"] for user in cluster.query_json("top", "--once")["users"])

    start_workers(create_files, 32)
    check_precondition(wait_until(is_throttled, 60), "the limit did not apply within 60 s")
    start_time, start_count = time.monotonic(), count_files()
    time.sleep(5)
    path = cluster.mounts[0] / "scratch/file"
    assert call_with_timeout(path.read_text, 10) == "content", "root's read took over 10 s"
    # Each thread may make one call a second, beside one that may have been queued for the lock.
    assert count_files() - start_count < 2 * 32 * (time.monotonic() - start_time)
