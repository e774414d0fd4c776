"""Open defects of the data path and the depots."""

import os
import signal
import threading

import pytest

from support import (KIB, MIB, capture_error, make_depot_option, open_new_files,
                     set_descriptor_limit, wait_until, write_files)

DEPOT_NAMES = ("ssd-0", "ssd-1", "ssd-2")


@pytest.mark.xfail(reason="K45: compaction needs a reserve or another tier", strict=False)
def test_only_tier_without_its_reserve_is_compacted(cluster):
    """Truncating every file to a quarter makes a tier writable whose capacity was lowered."""
    cluster.create("--no-throttle", make_depot_option(ssd=3))
    write_files(cluster.mounts[0] / "file", 500, 64 * KIB)
    cluster.stop_all()
    for name in DEPOT_NAMES:
        with cluster.get_config_path(name).open("a") as config_file:
            config_file.write("\ncapacity = '31MiB'\n")
    cluster.start_all()
    for path in cluster.mounts[0].iterdir():
        os.truncate(path, 16 * KIB)
    assert wait_until(lambda: not capture_error(write_files, cluster.mounts[0] / "new", 1, MIB), 15)


@pytest.mark.xfail(reason="R43: staged bytes reserve no space on their own tier", strict=False)
def test_burst_of_short_files_leaves_staging_tier(cluster):
    """All short files that a burst has staged are coded, or were refused."""
    cluster.create("--no-throttle", make_depot_option(ssd=4, capacity=3))
    cluster.add_setting([f"capacity-{index}" for index in range(3)], "capacity = '32MiB'")
    cluster.run_exnode("policy", "create", "small", "--coding", "2+1", "--tier", "capacity",
                       "--staging-tier", "ssd")
    cluster.run_exnode("policy", "set", ".", "small")
    capture_error(write_files, cluster.mounts[0] / "file", 250, 400 * KIB)
    assert wait_until(lambda: cluster.query_json("status")["staged_files"] == 0, 20)


@pytest.mark.xfail(reason="K48: the waiting calls of one account are limited", strict=False)
def test_many_calls_wait_for_a_short_outage(cluster):
    """No fsync gives EAGAIN, however many threads wait for a depot."""
    cluster.create("--no-throttle", make_depot_option(ssd=3))
    cluster.add_setting(["mount0"], "write_timeout = '120s'")
    mount_pid = cluster.list_processes()["mount0"]["pid"]
    cluster.kill_processes("ssd-0")
    set_descriptor_limit(8192)
    descriptors = open_new_files(cluster.mounts[0], 4500)
    errors = set()

    def save_byte(descriptor):
        errors.add(capture_error(os.write, descriptor, b"x") or capture_error(os.fsync, descriptor))

    for descriptor in descriptors:
        threading.Thread(target=save_byte, args=(descriptor,), daemon=True).start()
    is_refused = wait_until(lambda: "EAGAIN" in errors, 10)
    os.kill(mount_pid, signal.SIGKILL)  # Closing the files would wait for their dirty bytes.
    assert not is_refused


@pytest.mark.xfail(reason="K49: no probe measures a depot's latency", strict=False)
def test_depot_with_high_latency_is_reported(cluster):
    """`status` names a depot that adds 200 ms to each request within about 10 s."""
    cluster.create("--no-throttle", make_depot_option(ssd=3))
    cluster.add_setting(["ssd-0"], "added_latency = '200ms'")
    write_files(cluster.mounts[0] / "file", 60, KIB)
    assert cluster.get_health() != "ok"
