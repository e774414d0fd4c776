"""Lost writes whose only report goes to a `close` that the program never checks."""

import mmap
import os
import select
import signal
import time

import pytest

from mount.test_syncfs import needs_write_back
from small_cluster import suspend_processes
from support import (KIB, USER_ID, capture_error, check_precondition, create_file,
                     make_depot_option, run_command, wait_until)


def create_empty_file(cluster, quota_bytes):
    """Starts two mounts and the three depots that `mirror` needs; returns a file's paths."""
    cluster.create("--no-throttle", make_depot_option(ssd=3), mount_count=2, lease_seconds=120)
    paths = [mount / "file" for mount in cluster.mounts]
    create_file(paths[0], b"", USER_ID)
    if quota_bytes:
        cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", quota_bytes)
        time.sleep(2)
    return paths


@pytest.mark.parametrize("shell, loss_cause", [("dash", "quota"), ("bash", "outage")])
def test_sync_reports_line_lost_before_second_redirection(cluster, shell, loss_cause):
    """If `echo first >> file`, `echo second >> file` and `sync file` succeed, both are saved."""
    paths = create_empty_file(cluster, quota_bytes=100 if loss_cause == "quota" else None)
    lines = ["first" * 30, "second"]

    def append_line(line):
        return run_command(shell, "-c", 'echo "$1" >> "$0"', paths[0], line, check=False)

    def is_placeable():
        return "cannot be placed" not in cluster.run_exnode("policy", "explain", "mirror").stdout

    if loss_cause == "outage":
        cluster.kill_by_name("ssd-0")
    results = [append_line(lines[0])]
    if loss_cause == "outage":
        cluster.start_process("ssd-0")
        check_precondition(wait_until(is_placeable, 20), "mirror is still unplaceable")
        time.sleep(2)
    results += map(append_line, lines[1:])
    results.append(run_command("sync", paths[0], check=False))
    saved_lines = paths[1].read_text().splitlines()
    has_error = any(result.returncode or result.stderr for result in results)
    assert has_error or saved_lines == lines, f"no command failed, but saved_lines={saved_lines}"


def test_fsync_reports_stores_lost_when_mapping_is_closed(cluster):
    """fsync reports lost stores, although the mmap module ignores the result of its `close`."""
    paths = create_empty_file(cluster, quota_bytes=100)
    content = b"A" * 64 * KIB

    def store_and_sync():
        with open(paths[0], "r+b") as file:
            os.posix_fallocate(file.fileno(), 0, len(content))
            mapping = mmap.mmap(file.fileno(), len(content))
        mapping[:] = content
        mapping.close()
        os.fsync(os.open(paths[0], os.O_RDWR))

    error = capture_error(store_and_sync)
    saved_size = paths[1].read_bytes().count(b"A")
    assert error or saved_size == len(content), f"no call raised, but saved_size={saved_size}"


@needs_write_back
def test_fsync_reports_bytes_that_a_stopping_mount_discarded(cluster):
    paths = create_empty_file(cluster, quota_bytes=None)
    cluster.stop_processes("mount0", "ssd-0")
    with open(cluster.get_config_path("mount0"), "a") as config_file:
        config_file.write("\nwrite_timeout = '2s'\n")
    cluster.start_process("mount0")
    pids = {name: process["pid"] for name, process in cluster.get_processes().items()}
    descriptor = os.open(paths[0], os.O_WRONLY)
    os.write(descriptor, b"record")
    for name in "meta0", "meta1", "ssd-1":
        suspend_processes(pids[name])
    pid_descriptor = os.pidfd_open(pids["mount0"])
    os.kill(pids["mount0"], signal.SIGTERM)
    check_precondition(select.select([pid_descriptor], [], [], 60)[0], "mount0 did not exit")
    capture_error(os.close, descriptor)
    for name in "meta0", "meta1", "ssd-1":
        os.kill(pids[name], signal.SIGCONT)
    cluster.start_process("mount0")
    assert capture_error(os.fsync, os.open(paths[0], os.O_RDONLY)) == "EIO"
