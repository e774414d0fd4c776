"""Overwrites, removals and other users' calls beside a group that is at its quota."""

import mmap
import os
import time

import pytest

from support import (USER_ID, capture_error, check_precondition, create_file,
                     make_depot_option, measure_seconds, run_workers, switch_user)


def set_group_quota(cluster, *limits):
    cluster.run_exnode("quota", "set", "--group", USER_ID, *limits)
    time.sleep(2.5)


@pytest.mark.parametrize("has_removals", [True])
def test_refused_create_delays_no_other_user(cluster, has_removals):
    """XC1: a third user removes files in another directory."""
    cluster.create(make_depot_option(4))
    shared, other = cluster.mounts[0] / "shared", cluster.mounts[0] / "other"
    for directory in shared, other:
        directory.mkdir()
        directory.chmod(0o1777)
    set_group_quota(cluster, "--inodes", 0)
    deadline = time.monotonic() + 5

    def run_user(index):
        switch_user(USER_ID + max(0, 2 - index))
        durations = [0]
        while time.monotonic() < deadline:
            path = shared / f"{index}-{len(durations)}"
            if index == 0:
                durations.append(measure_seconds(path.touch))
            elif index > 1:
                check_precondition(capture_error(path.touch) == "EDQUOT", "expected EDQUOT")
            elif has_removals:
                (other / "file").touch()
                (other / "file").unlink()
            time.sleep(0.05)
        while index == 1 and has_removals and time.monotonic() < deadline + 12:
            (other / "file").touch()
            (other / "file").unlink()
            time.sleep(0.05)
        return max(durations)

    seconds = run_workers(run_user, 10)[0]
    assert seconds < 1, f"a create by a user without a quota took {seconds:.1f} s"


@pytest.mark.parametrize("length", [8192])
def test_overwrite_survives_adjacent_extension(cluster, length):
    """XC2: the file is dense, and has two unsaved writes."""
    cluster.create(make_depot_option(4), mount_count=2)
    path = create_file(cluster.mounts[0] / "file", b"a" * 8192, USER_ID)
    set_group_quota(cluster, "--bytes", 8192)
    first, second = os.open(path, os.O_WRONLY), os.open(path, os.O_WRONLY)
    for offset in range(0, length, 512):
        os.pwrite(first, b"b" * min(512, length - offset), offset)
    os.pwrite(second, b"c", 8192)
    capture_error(os.fsync, first)
    saved_count = (cluster.mounts[1] / "file").read_bytes().count(b"b")
    assert saved_count == length, f"{saved_count=} of {length} overwritten bytes"


@pytest.mark.parametrize("method", ["mmap"])
def test_mapped_overwrite_at_quota(cluster, method):
    """XC3: the store replaces saved bytes, and the rest of its page is a hole."""
    cluster.create(make_depot_option(4), mount_count=2)
    path = create_file(cluster.mounts[0] / "file", b"a" * 100, USER_ID)
    os.truncate(path, 8192)
    set_group_quota(cluster, "--bytes", 100)
    descriptor = os.open(path, os.O_RDWR)
    if method == "mmap":
        mapping = mmap.mmap(descriptor, 8192)
        mapping[:4] = b"bbbb"
    else:
        os.pwrite(descriptor, b"bbbb", 0)
    assert capture_error(os.fsync, descriptor) is None
    assert (cluster.mounts[1] / "file").read_bytes()[:5] == b"bbbba"


@pytest.mark.parametrize("is_killed", [True])
@pytest.mark.xfail(reason="XC4: deletion waits for the eviction", strict=False)
def test_removal_frees_quota_beside_dead_mount(cluster, is_killed):
    """XC4: mount 1 has never opened the file or looked it up."""
    cluster.create(make_depot_option(4), mount_count=2, lease_seconds=10)
    path = create_file(cluster.mounts[0] / "file", b"a" * 100, USER_ID)
    (cluster.mounts[1] / "unrelated").touch()
    set_group_quota(cluster, "--inodes", 1)
    if is_killed:
        cluster.kill_by_name("mount1")
    path.unlink()
    time.sleep(12 if is_killed else 1)
    assert capture_error(create_file, path, b"a", USER_ID) is None
