"""Synchronous pwritev2(RWF_APPEND) on a mount that also overwrites the file's header by AIO."""

import os
import random
import time
from pathlib import Path

from support import make_depot_option, run_command, run_workers, start_workers

APPEND_SECONDS, MOUNT_COUNT, RECORD_SIZE = 40, 4, 100


def test_rwf_append_overwrites_no_record(cluster):
    """Each synced append of each mount is in the file."""
    program = cluster.directory / "aio_overwrite"
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=MOUNT_COUNT)
    run_command("cc", "-o", program, Path(__file__).resolve().with_name("aio_overwrite.c"))
    (cluster.mounts[0] / "log").write_bytes(bytes(4096))
    deadline = time.monotonic() + APPEND_SECONDS

    def overwrite_header(_):
        run_command(program, cluster.mounts[0] / "log", APPEND_SECONDS, timeout=100)

    def append_records(index):
        """Mount 0 appends by RWF_APPEND, and the others by O_APPEND."""
        descriptor = os.open(cluster.mounts[index] / "log", os.O_WRONLY | os.O_APPEND * (index > 0))
        record, record_count = bytes([1 + index]) * RECORD_SIZE, 0
        while time.monotonic() < deadline:
            os.pwritev(descriptor, [record], 0, os.RWF_APPEND)
            os.fsync(descriptor)
            record_count += 1
            time.sleep(random.uniform(0, 0.003) * (index > 0))
        return record_count

    wait_for_overwriters = start_workers(overwrite_header, 4)
    record_counts = run_workers(append_records, MOUNT_COUNT)
    wait_for_overwriters()
    content = (cluster.mounts[1] / "log").read_bytes()
    lost_counts = [record_count - content.count(1 + index) // RECORD_SIZE
                   for index, record_count in enumerate(record_counts)]
    assert not any(lost_counts), f"by mount, {lost_counts} of {record_counts} appends are lost"
