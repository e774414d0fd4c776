"""ND1: a rebuild closes an inherited reservation whose commit only an absent depot knows of."""

import multiprocessing
import os
import signal
import time

import pytest

from small_cluster import (copy_data_directories, get_pids, has_stored_bytes,
                           restore_data_directories, resume_processes, suspend_processes,
                           try_start_processes, wait_for_exit)
from support import (KIB, LEASE_SECONDS, check_precondition, find_read_error,
                     make_content, make_depot_option, run_command, wait_until, write_synced_file)

CONTENT = make_content("saved", 600 * KIB)
DEPOT_NAMES = [f"ssd-{index}" for index in range(4)]


def count_uploaded_copies(cluster):
    """Counts the depots that store the end of CONTENT."""
    return sum(has_stored_bytes(cluster, name, CONTENT[-64:]) for name in DEPOT_NAMES)


def write_after_event(path, open_event, start_event):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    open_event.set()
    start_event.wait()
    os.write(descriptor, CONTENT)
    os.fsync(descriptor)


@pytest.mark.parametrize("migrator_names", [pytest.param(["migrator0"], id="migrator"),
                                            pytest.param([], id="control")])
def test_old_copy_frees_no_synced_bytes(cluster, migrator_names):
    """Only a lost depot has the position. The newer metadata returns after an old copy has run."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--migrators=1", "--meta-nodes=1",
                   "--meta-shards=1", make_depot_option(len(DEPOT_NAMES)))
    mount = cluster.mounts[0]
    open_event, start_event = multiprocessing.Event(), multiprocessing.Event()
    writer = multiprocessing.Process(target=write_after_event,
                                     args=(mount / "file", open_event, start_event))
    writer.start()
    check_precondition(open_event.wait(30), "the writer has not opened the file")
    write_synced_file(mount / "earlier", b"earlier")
    absent_name = cluster.list_fragment_depots(mount / "earlier")[0]
    other_names = [name for name in DEPOT_NAMES if name != absent_name]
    pids = get_pids(cluster)
    suspend_processes(pids["migrator0"], pids["meta0"])
    start_event.set()
    copy_data_directories(cluster, "meta0")
    check_precondition(wait_until(lambda: count_uploaded_copies(cluster) == 3, 30, 0.02),
                       "the writer has not uploaded its bytes")
    time.sleep(0.4)  # The depots sync them.
    suspend_processes(*map(pids.get, other_names))
    resume_processes(pids["meta0"])
    writer.join(10)
    for pid in pids.values():
        os.kill(pid, signal.SIGKILL)
    for pid in pids.values():
        wait_for_exit(pid, 10)
    check_precondition(writer.exitcode == 0, f"the writer has exit code {writer.exitcode}")
    cluster.stop()

    directory = cluster.get_data_directory("meta0")
    run_command("cp", "-a", directory, directory.with_suffix(".newer"))
    restore_data_directories(cluster, "meta0")
    try_start_processes(cluster, "meta0", *other_names, *migrator_names)
    time.sleep(3 * LEASE_SECONDS)
    is_detected = "was rolled back" in cluster.read_logs("meta0")
    cluster.stop()
    run_command("rm", "-r", directory)
    directory.with_suffix(".newer").rename(directory)
    try_start_processes(cluster, "meta0", *other_names, "mount0")
    time.sleep(2)
    error = find_read_error(mount / "file", CONTENT)
    assert error is None, f"the synced file gave {error}; {is_detected=}"
