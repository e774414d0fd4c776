"""PM4 and J52: the effect of a user's bandwidth limit on long writes and on mappings."""

import mmap
import os
import time

import pytest

from credentials import SMALL_CLUSTER
from support import (MIB, USER_ID, call_with_timeout, check_precondition, create_file,
                     measure_seconds, run_workers, start_workers, switch_user, wait_until)


def create_limited_directory(cluster):
    """Returns a shared directory once the mount enforces a limit of 1 MB/s for USER_ID."""
    cluster.create(*SMALL_CLUSTER)
    directory = cluster.mounts[0] / "shared"
    directory.mkdir()
    directory.chmod(0o777)
    cluster.run_exnode("limit", "set", "--user", USER_ID, "--bandwidth", "1MB/s")

    def write_file(_):
        switch_user(USER_ID)
        while True:
            (directory / "probe").write_bytes(bytes(MIB // 4))
            time.sleep(0.05)  # Without a limit yet, the dead bytes could fill the depots.
            if (directory / "end").exists():
                return

    def is_throttled():
        return any(user["throttled"] for user in cluster.query_json("top", "--once")["users"])

    wait_for_writer = start_workers(write_file, 1)
    check_precondition(wait_until(is_throttled, 60), "the limit did not apply within 60 s")
    (directory / "end").touch()
    wait_for_writer()
    return directory


@pytest.mark.parametrize("call", ["rename", "append"])
def test_long_write_blocks_no_other_user(cluster, call):
    """At the limit, the write would hold the file's lock for 100 s."""
    path = create_limited_directory(cluster) / "output"
    create_file(path, b"", USER_ID)
    descriptor = os.open(path, os.O_PATH if call == "rename" else os.O_WRONLY | os.O_APPEND)

    def write_file(_):
        switch_user(USER_ID)
        return os.write(os.open(path, os.O_WRONLY), bytes(96 * MIB))

    def run_call():
        path.rename(path.with_name("renamed")) if call == "rename" else os.write(descriptor, b"x")
        return True

    wait_for_writer = start_workers(write_file, 1)
    check_precondition(wait_until(lambda: os.fstat(descriptor).st_size >= 3 * MIB, 60),
                       "the write did not start within 60 s")
    assert call_with_timeout(run_call, 10), f"root's {call} waited for the limited write"
    assert wait_for_writer() == [96 * MIB]


def test_long_write_alone_keeps_its_limit(cluster):
    path = create_limited_directory(cluster) / "output"

    def write_file(_):
        switch_user(USER_ID)
        return measure_seconds(os.write, os.open(path, os.O_WRONLY | os.O_CREAT), bytes(6 * MIB))

    assert run_workers(write_file, 1)[0] > 3.5


def test_mapped_writes_take_tokens(cluster):
    """The pages stay cached, so that no read is delayed in place of their write-back."""
    path = create_limited_directory(cluster) / "output"

    def store_repeatedly(mapping, count):
        for index in range(count):
            mapping[:] = bytes([count + index]) * MIB
            mapping.flush()

    def write_file(_):
        switch_user(USER_ID)
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, MIB)
        mapping = mmap.mmap(descriptor, MIB)
        store_repeatedly(mapping, 1)
        return measure_seconds(store_repeatedly, mapping, 5)

    assert run_workers(write_file, 1)[0] > 3
