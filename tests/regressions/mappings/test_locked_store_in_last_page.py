"""A store under an fcntl lock in a file's last page, while the file grows within that page."""

import fcntl
import mmap
import os
import random
import time

from support import MIB, check_precondition, make_depot_option, start_workers

RECORD_SIZE = 100
APPEND_SECONDS, APPENDER_COUNT = 30, 6


def test_locked_store_keeps_later_appends(cluster):
    """A consumer marks the newest record of a queue under its lock, and changes no later one."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=1 + APPENDER_COUNT)
    consumer = os.open(cluster.mounts[0] / "queue", os.O_RDWR | os.O_CREAT)
    os.ftruncate(consumer, 64 * MIB)
    mapping = mmap.mmap(consumer, 64 * MIB)
    (cluster.mounts[0] / "queue").write_bytes(b"x" * RECORD_SIZE)
    deadline = time.monotonic() + APPEND_SECONDS

    def append_records(index):
        descriptor = os.open(cluster.mounts[1 + index] / "queue", os.O_WRONLY | os.O_APPEND)
        while time.monotonic() < deadline:
            os.write(descriptor, b"x" * RECORD_SIZE)
            os.fsync(descriptor)
            time.sleep(random.uniform(0, 0.003))

    wait_for_appenders = start_workers(append_records, APPENDER_COUNT)
    while time.monotonic() < deadline:
        offset = os.fstat(consumer).st_size - RECORD_SIZE
        fcntl.lockf(consumer, fcntl.LOCK_EX, RECORD_SIZE, offset)
        mapping[offset:offset + 1] = b"y"
        fcntl.lockf(consumer, fcntl.LOCK_UN)
    wait_for_appenders()
    content = (cluster.mounts[1] / "queue").read_bytes()
    check_precondition(content.count(b"y") > 10, "the consumer marked at most 10 records")
    zero_count = content.count(0)
    assert zero_count == 0, f"{zero_count} of the {len(content)} synced bytes are now zeros"
