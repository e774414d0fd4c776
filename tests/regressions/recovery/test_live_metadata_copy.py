"""A copy of running metadata nodes, as a volume snapshot makes it, is restored."""

import os
import signal
import threading
import time

import pytest

from support import (LEASE_SECONDS, MIB, find_read_error, make_content, make_depot_option,
                     run_command)

META_NAMES = ("meta0", "meta1", "meta2")
STRIPE_SIZE = 6 * MIB


def exchange_metadata(cluster, saved_suffix, restored_suffix):
    for directory in map(cluster.get_data_directory, META_NAMES):
        directory.rename(directory.with_suffix(saved_suffix))
        directory.with_suffix(restored_suffix).rename(directory)


def signal_processes(pids, signal_number):
    for pid in pids:
        os.kill(pid, signal_number)


@pytest.mark.parametrize("depot_fault", [
    "none", "late_start",
    pytest.param("crash_before_commit", marks=pytest.mark.xfail(
        reason="K4: no depot can store the position of the commit", strict=False))])
def test_run_on_live_copy_deletes_no_saved_bytes(cluster, depot_fault):
    """Bytes that were synced after the copy are readable once the current metadata returns."""
    cluster.create("--no-throttle", "--migrators", 1, "--meta-shards", 1, "--depot-capacity",
                   "200MiB", make_depot_option(ssd=4, capacity=9))
    cluster.run_exnode("policy", "set", ".", "capacity")
    path = cluster.mounts[0] / "file"
    content = make_content("file", STRIPE_SIZE)
    pids = {name: process["pid"] for name, process in cluster.list_processes().items()}
    depot_pids = [pid for name, pid in pids.items() if name.startswith(("ssd", "capacity"))]
    meta_pids = [pids[name] for name in META_NAMES]
    # The mount now holds open reservations without a committed byte.
    (cluster.mounts[0] / "earlier").write_bytes(content)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    time.sleep(2)

    signal_processes(meta_pids, signal.SIGSTOP)
    for directory in map(cluster.get_data_directory, META_NAMES):
        run_command("cp", "-a", directory, directory.with_suffix(".copy"))
    if depot_fault == "crash_before_commit":
        def kill_depots_and_resume_metadata():
            signal_processes(depot_pids, signal.SIGKILL)
            signal_processes(meta_pids, signal.SIGCONT)

        threading.Timer(0.4, kill_depots_and_resume_metadata).start()
    else:
        signal_processes(meta_pids, signal.SIGCONT)
    os.pwrite(descriptor, content, 0)
    os.fsync(descriptor)
    os.close(descriptor)
    if depot_fault != "crash_before_commit":
        signal_processes(depot_pids, signal.SIGKILL)
    late_names = cluster.list_fragment_depots(path)[:3] if depot_fault == "late_start" else []
    signal_processes([pid for pid in pids.values() if pid not in depot_pids][::-1], signal.SIGKILL)
    cluster.stop_all()

    exchange_metadata(cluster, ".current", ".copy")
    for name in pids:
        if name not in late_names:  # A daemon may refuse to start, or wait for a leader.
            cluster.run_exnode("cluster", "start", cluster.directory, name, timeout=10, check=False)
    time.sleep(2 * LEASE_SECONDS)
    health = cluster.get_health()
    cluster.stop_all()
    exchange_metadata(cluster, ".copy", ".current")
    cluster.start_all()
    error = find_read_error(path, content)
    assert error is None, f"a read gave {error}; health on the copy was {health!r}"
