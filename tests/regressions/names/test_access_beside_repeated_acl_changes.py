"""QM4: a user whom both an ACL and a plain mode admit gets no EACCES while they alternate."""

import multiprocessing
import os
import struct
import time

from small_cluster import create_small_cluster
from support import (USER_ID, capture_error, check_precondition, create_directory, start_workers,
                     switch_user, wait_until)

WORKER_COUNT = 3


def encode_acl(*entries):
    return struct.pack("I", 2) + b"".join(struct.pack("HHi", *entry) for entry in entries)


NAMED_ACL = encode_acl((1, 7, -1), (2, 7, USER_ID), (4, 0, -1), (16, 7, -1), (32, 0, -1))
PLAIN_ACL = encode_acl((1, 7, -1), (4, 7, -1), (32, 7, -1))


def test_user_whom_both_states_admit_can_open(cluster):
    """No call overlaps two changes."""
    mounts = create_small_cluster(cluster)
    path = create_directory(mounts[1] / "directory")
    path.chmod(0o777)
    descriptor = os.open(mounts[0] / "directory", os.O_PATH)
    call_counts, is_finished = multiprocessing.RawArray("q", WORKER_COUNT), multiprocessing.Event()

    def open_directory():
        os.close(os.open(".", os.O_RDONLY, dir_fd=descriptor))

    def repeat_open(index):
        switch_user(USER_ID)
        errors = set()
        while not is_finished.is_set():
            errors.add(capture_error(open_directory))
            call_counts[index] += 1
        return errors

    collect_results = start_workers(repeat_open, WORKER_COUNT)
    deadline = time.monotonic() + 6
    while time.monotonic() < deadline:
        for acl in NAMED_ACL, PLAIN_ACL:
            os.setxattr(path, "system.posix_acl_access", acl)
            old_counts = call_counts[:]
            check_precondition(
                wait_until(lambda: all(map(int.__gt__, call_counts, old_counts)), 60, 0.002),
                "a call did not return within 60 s")
    is_finished.set()
    assert set.union(*collect_results()) == {None}
