"""A write that needs a depot whose disk hangs fails after about write_timeout (20 s)."""

import time

from support import (KIB, capture_error, check_precondition, make_depot_option, run_command,
                     wait_until, write_files)

MAX_FAILURE_SECONDS = 40


def test_unplaceable_write_fails_in_time(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=3), lease_seconds=120)
    cluster.replace_disk("ssd-0", cluster.create_loop_device("ssd-0", "ext4"))
    check_precondition(wait_until(lambda: cluster.get_health() == "ok", 30), "health is not ok")
    write_files(cluster.mounts[0] / "before", 1, 4 * KIB)
    run_command("fsfreeze", "--freeze", cluster.get_disk("ssd-0"))

    start_time = time.monotonic()
    error = capture_error(write_files, cluster.mounts[0] / "after", 1, 4 * KIB)
    seconds = time.monotonic() - start_time
    assert error == "EIO" and seconds < MAX_FAILURE_SECONDS, f"{error=}, {seconds=:.0f}"
