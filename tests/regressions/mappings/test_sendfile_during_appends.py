"""A reader that follows a log with sendfile while other mounts append to it."""

import os
import random
import time

from support import check_precondition, make_depot_option, start_workers

APPEND_SECONDS, APPENDER_COUNT = 20, 6
RECORD = b"x" * 99 + b"\n"


def test_follower_reads_only_appended_bytes(cluster):
    """No record contains a zero byte, so the follower's copy of the log contains none."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=1 + APPENDER_COUNT)
    (cluster.mounts[0] / "log").write_bytes(RECORD)
    deadline = time.monotonic() + APPEND_SECONDS

    def append_records(index):
        descriptor = os.open(cluster.mounts[1 + index] / "log", os.O_WRONLY | os.O_APPEND)
        while time.monotonic() < deadline:
            os.write(descriptor, RECORD)
            os.fsync(descriptor)
            time.sleep(random.uniform(0, 0.003))

    wait_for_appenders = start_workers(append_records, APPENDER_COUNT)
    reader, copy = os.open(cluster.mounts[0] / "log", os.O_RDONLY), os.memfd_create("copy")
    offset = 0
    while time.monotonic() < deadline:
        offset += os.sendfile(copy, reader, offset, 65536)
        time.sleep(0.0001)
    wait_for_appenders()
    check_precondition(offset > 100 * len(RECORD), f"the follower copied only {offset} bytes")
    check_precondition(0 not in os.pread(reader, offset, 0), "the log contains a zero byte")
    zero_count = os.pread(copy, offset, 0).count(0)
    assert zero_count == 0, f"{zero_count} of the {offset} copied bytes are zeros"
