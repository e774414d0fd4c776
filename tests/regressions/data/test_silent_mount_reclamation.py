"""The space of unlinked files while a mount is dead or paused."""

import os
import signal
import time

from support import (LEASE_SECONDS, MIB, check_precondition, make_depot_option, wait_until,
                     write_files)

FILE_COUNT = 8
EVICTION_SECONDS = 4 * LEASE_SECONDS


def write_and_unlink_files(cluster, are_known_to_dead_mount):
    cluster.create("--no-throttle", "--migrators", 1, "--meta-shards", 1, "--depot-capacity",
                   "200MiB", make_depot_option(ssd=3), mount_count=2)
    write_files(cluster.mounts[1] / ("file" if are_known_to_dead_mount else "other"), FILE_COUNT, 0)
    cluster.kill_by_name("mount1")
    # The dead mount's last index is logged as an upper bound, which may cover a few more entries.
    write_files(cluster.mounts[0] / "empty", 32, 0)
    write_files(cluster.mounts[0] / "file", FILE_COUNT, 8 * MIB)
    check_precondition(wait_until(lambda: cluster.get_used_mib("ssd") >= 3 * 8 * FILE_COUNT, 30),
                       "status does not count the files")
    for index in range(FILE_COUNT):
        (cluster.mounts[0] / f"file{index}").unlink()


def list_leaders(cluster):
    return [name for name, process in cluster.get_processes().items() if process["leader_of"]]


def test_dead_mount_does_not_delay_reclamation(cluster):
    """Files that were created after a mount died are freed within two lease periods."""
    write_and_unlink_files(cluster, are_known_to_dead_mount=False)
    is_freed = wait_until(lambda: cluster.get_used_mib("ssd") == 0, 2 * LEASE_SECONDS)
    assert is_freed, f"{cluster.get_used_mib('ssd')} MiB are used after two lease periods"


def test_failovers_do_not_prevent_reclamation(cluster):
    """Unlinked files are freed within three eviction timeouts, with a failover in each."""
    write_and_unlink_files(cluster, are_known_to_dead_mount=True)
    for _ in range(5):
        if wait_until(lambda: cluster.get_used_mib("ssd") == 0, 0.6 * EVICTION_SECONDS):
            break
        for name in list_leaders(cluster):
            cluster.stop_processes(name)
            cluster.start_process(name)
    used_mib = cluster.get_used_mib("ssd")
    assert used_mib == 0, f"{used_mib} MiB are used after 12 lease periods"


def test_paused_mount_keeps_its_unlinked_files(cluster):
    """A mount keeps a file that it opened just before a pause, and one that it opens after it."""
    cluster.create("--no-throttle", "--meta-shards", 1, make_depot_option(ssd=3), mount_count=2,
                   lease_seconds=20)
    pid = cluster.get_processes()["mount1"]["pid"]
    leader_pid = cluster.get_processes()[list_leaders(cluster)[0]]["pid"]
    content = os.urandom(4 * MIB)
    (cluster.mounts[0] / "old").write_bytes(content)
    descriptors = [os.open(cluster.mounts[1] / "old", os.O_RDONLY)]
    os.kill(pid, signal.SIGSTOP)
    (cluster.mounts[0] / "old").unlink()
    (cluster.mounts[0] / "new").write_bytes(content)
    time.sleep(4)
    os.kill(leader_pid, signal.SIGKILL)
    time.sleep(4)
    os.kill(pid, signal.SIGCONT)
    descriptors.append(os.open(cluster.mounts[1] / "new", os.O_RDONLY))
    os.kill(pid, signal.SIGSTOP)
    (cluster.mounts[0] / "new").unlink()
    time.sleep(7)
    os.kill(pid, signal.SIGCONT)
    assert all(os.pread(descriptor, len(content), 0) == content for descriptor in descriptors)
