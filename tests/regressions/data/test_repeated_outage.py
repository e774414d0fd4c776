"""Writes during a short outage that follows a longer one."""

import time

from support import (KIB, capture_error, check_precondition, make_depot_option, start_workers,
                     wait_until, write_files)

SHORT_OUTAGE_SECONDS = 4


def test_write_waits_in_second_outage(cluster):
    """Once the policy was placeable again, a write waits for `write_timeout` in the next outage."""
    cluster.create("--no-throttle", make_depot_option(ssd=3), mount_count=2, lease_seconds=120)

    def is_placeable():
        return "cannot be placed" not in cluster.run_exnode("policy", "explain", "mirror").stdout

    def start_outage():
        cluster.kill_by_name("ssd-0")
        check_precondition(wait_until(lambda: not is_placeable(), 20), "mirror is still placeable")

    def end_short_outage(_):
        time.sleep(SHORT_OUTAGE_SECONDS)
        cluster.start_process("ssd-0")

    start_outage()
    check_precondition(capture_error(write_files, cluster.mounts[0] / "first", 1, KIB) == "EIO",
                       "the write in the first outage did not fail with EIO")
    cluster.start_process("ssd-0")
    check_precondition(wait_until(is_placeable, 20), "mirror is still unplaceable")
    write_files(cluster.mounts[1] / "probe", 1, KIB)
    time.sleep(5)

    start_outage()
    time.sleep(1)
    wait_for_restart = start_workers(end_short_outage, 1)
    start_time = time.monotonic()
    error = capture_error(write_files, cluster.mounts[0] / "second", 1, KIB)
    seconds = time.monotonic() - start_time
    wait_for_restart()
    assert error is None, f"{error} after {seconds:.2f} s, but write_timeout is 20 s"
