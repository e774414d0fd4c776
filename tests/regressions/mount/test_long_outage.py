"""A metadata outage that lasts an hour on the mount's clock."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from preload import restart_with_library
from support import capture_error, make_depot_option, start_workers, wait_until

OUTAGE_SECONDS = 3600


def test_calls_and_unsaved_bytes_outlast_outage(cluster):
    cluster.create("--no-throttle", "--meta-shards=1", make_depot_option(ssd=4), mount_count=2,
                   lease_seconds=120)
    offset_path, trigger_path = cluster.directory / "offset", cluster.directory / "trigger"
    restart_with_library(cluster, Path(__file__).with_name("advance_clock.c"),
                         f"CLOCK_OFFSET_PATH={offset_path}")

    # A child that inherited the descriptors below would block when it closes them.
    def run_outage(_):
        assert wait_until(trigger_path.exists, 60)
        cluster.kill_by_name("meta0", "meta1")
        trigger_path.unlink()
        for seconds in OUTAGE_SECONDS // 2, OUTAGE_SECONDS:
            time.sleep(3)
            offset_path.write_bytes(bytes(seconds))
        time.sleep(2)
        cluster.start_all()

    wait_for_restart = start_workers(run_outage, 1)
    root = cluster.mounts[0]
    descriptors = [os.open(root / name, os.O_WRONLY | os.O_CREAT) for name in ("synced", "idle")]
    for descriptor in descriptors:
        os.write(descriptor, b"old")
        os.fsync(descriptor)
    trigger_path.touch()
    assert wait_until(lambda: not trigger_path.exists(), 60, 0.01)

    def write_record(descriptor, is_synced):
        os.write(descriptor, b"new")
        if is_synced:
            os.fsync(descriptor)

    with ThreadPoolExecutor(3) as executor:
        calls = [executor.submit(capture_error, write_record, descriptors[0], True),
                 executor.submit(capture_error, write_record, descriptors[1], False),
                 executor.submit(capture_error, os.mkdir, root / "directory")]
        wait_for_restart()
    errors = [call.result() for call in calls] + [capture_error(os.fsync, descriptors[1])]
    assert errors == [None] * 4
    assert [(cluster.mounts[1] / name).read_bytes() for name in ("synced", "idle")] == [
        b"oldnew"] * 2
