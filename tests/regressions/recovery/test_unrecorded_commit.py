"""J4 and J8: metadata starts on an old copy, and few or no depots have stored the last commit."""

import multiprocessing
import os
import signal
import time

import pytest

from many_mounts import count_events
from small_cluster import (DEPOT_NAMES, copy_data_directories, create_small_cluster, find_leader,
                           get_pids, has_stored_bytes, restore_data_directories, resume_processes,
                           suspend_mount, suspend_processes, try_start_processes, wait_for_exit,
                           wait_for_witnesses)
from support import (KIB, LEASE_SECONDS, check_precondition, create_directory, find_read_error,
                     make_content, run_command, wait_until, write_synced_file)

CONTENT = make_content("saved", 64 * KIB)
BLOCK_SIZE = 4096
MOUNT_COUNT = 4
# A shard closes the reservations of a mount that is paused for a third of the lease period.
LONG_LEASE_SECONDS = 15


def fill_disks(cluster):
    for name in DEPOT_NAMES:
        usage = os.statvfs(directory := cluster.get_disk(name))
        with open(directory / "filler", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, usage.f_bavail * usage.f_frsize)


def create_cluster_on_small_disks(cluster, *options, mount_count=1, lease_seconds=LEASE_SECONDS):
    create_small_cluster(cluster, *options, mount_count=mount_count, lease_seconds=lease_seconds)
    for name in DEPOT_NAMES:
        cluster.replace_disk(name, "-t", "tmpfs", "-o", "size=40M", "tmpfs")
    time.sleep(2)
    return cluster.mounts[0]


def kill_all_processes(pids):
    for pid in pids.values():
        os.kill(pid, signal.SIGKILL)
    for pid in pids.values():
        wait_for_exit(pid, 10)


def save_file_after_copy(cluster, run_before_commit):
    """Copies meta0 between a write's reservation and its commit. Kills all after the fsync."""
    path = cluster.mounts[0] / "file"
    pids = get_pids(cluster)
    depot_pids = [pids[name] for name in DEPOT_NAMES]
    meta_process = cluster.get_processes()["meta0"]
    suspend_processes(*depot_pids)
    writer = multiprocessing.Process(target=write_synced_file, args=(path, CONTENT))
    writer.start()
    check_precondition(
        wait_until(lambda: count_events(cluster, [meta_process])["reserve"], 30, 0.01),
        "the writer has reserved no segment within 30 s")
    time.sleep(0.1)
    suspend_processes(pids["meta0"])
    resume_processes(*depot_pids)
    copy_data_directories(cluster, "meta0")
    check_precondition(
        wait_until(lambda: all(has_stored_bytes(cluster, name, CONTENT[KIB:KIB + 64])
                               for name in DEPOT_NAMES), 30, 0.01),
        "the depots have not stored the upload within 30 s")
    time.sleep(0.05)
    run_before_commit(pids)
    resume_processes(pids["meta0"])
    writer.join(10)
    kill_all_processes(pids)
    check_precondition(writer.exitcode == 0, f"the writer has exit code {writer.exitcode}")
    cluster.stop()


def run_old_copy(cluster, *depot_names, lease_seconds=LEASE_SECONDS):
    """Runs the old copy for two lease periods, and then returns to the newer metadata."""
    directory = cluster.get_data_directory("meta0")
    run_command("cp", "-a", directory, directory.with_suffix(".newer"))
    restore_data_directories(cluster, "meta0")
    try_start_processes(cluster, "meta0", *depot_names)
    time.sleep(2 * lease_seconds)
    is_detected = "was rolled back" in cluster.read_logs("meta0")
    cluster.stop()
    run_command("rm", "-r", directory)
    directory.with_suffix(".newer").rename(directory)
    cluster.start_all()
    time.sleep(3)
    return is_detected


def count_spare_journal_blocks(cluster):
    """Returns the number of blocks of zeros at the end of the journal that ssd-0 writes."""
    content = max((path.read_bytes() for path in cluster.get_disk("ssd-0").glob("journal.?")),
                  key=len)
    return (len(content) - len(content.rstrip(b"\0"))) // BLOCK_SIZE


def upload_and_pause_mount(cluster, pids, path, mount_name):
    """Returns a writer whose bytes are on the depots, and whose paused mount has sent no commit."""
    def is_uploaded():
        return all(has_stored_bytes(cluster, name, bytes(path)) for name in DEPOT_NAMES)

    def run_mount_then_depots():
        resume_processes(pids[mount_name])
        time.sleep(0.06)
        suspend_mount(pids[mount_name])
        resume_processes(*depot_pids)
        time.sleep(0.02)
        suspend_processes(*depot_pids)
        return is_uploaded()

    depot_pids = [pids[name] for name in DEPOT_NAMES]
    suspend_processes(*depot_pids)
    writer = multiprocessing.Process(target=write_synced_file, args=(path, bytes(path)))
    writer.start()
    check_precondition(wait_until(run_mount_then_depots, 30, 0), f"{path} was not uploaded")
    resume_processes(*depot_pids)
    return writer


@pytest.mark.parametrize("are_disks_full", [pytest.param(True, id="full_disks"),
                                            pytest.param(False, id="control")])
def test_old_copy_frees_no_synced_bytes(cluster, are_disks_full):
    """J4: with all depots running, an old copy is detected, and the newer metadata stays valid."""
    create_cluster_on_small_disks(cluster, "--meta-nodes=1", mount_count=MOUNT_COUNT,
                                  lease_seconds=LONG_LEASE_SECONDS)
    paths = [create_directory(mount / str(index)) / "file"
             for index, mount in enumerate(cluster.mounts)]
    # Each upload and each commit takes one block. Below 32 spare blocks, a depot that cannot extend
    # its journal switches to the other, empty one. The first commits cause that switch.
    for path in paths:
        write_synced_file(path.with_name("padding"), b"x")
    while count_spare_journal_blocks(cluster) > 32 + MOUNT_COUNT + 1:
        write_synced_file(paths[0].with_name("padding"), b"x")
    paths[-1].with_name("padding").unlink()  # It would keep the file's segment in use.
    pids = get_pids(cluster)
    writers = [upload_and_pause_mount(cluster, pids, path, f"mount{index}")
               for index, path in enumerate(paths)]
    if are_disks_full:
        fill_disks(cluster)
    for index, writer in enumerate(writers):
        if writer is writers[-1]:
            suspend_processes(pids["meta0"])
            copy_data_directories(cluster, "meta0")
            resume_processes(pids["meta0"])
        resume_processes(pids[f"mount{index}"])
        writer.join(10)
    kill_all_processes(pids)
    check_precondition(not any(writer.exitcode != 0 for writer in writers), "a writer has failed")
    cluster.stop()
    for name in DEPOT_NAMES:
        (cluster.get_disk(name) / "filler").unlink(missing_ok=True)
    is_detected = run_old_copy(cluster, *DEPOT_NAMES, lease_seconds=LONG_LEASE_SECONDS)
    error = find_read_error(paths[-1], bytes(paths[-1]))
    assert error is None, f"the synced file gave {error}; {is_detected=}"


@pytest.mark.parametrize("depot_names", [pytest.param(DEPOT_NAMES[1:], id="one_depot_down"),
                                         pytest.param(DEPOT_NAMES, id="control")])
def test_old_copy_frees_no_fragment(cluster, depot_names):
    """J8: only ssd-0 has stored the commit's position, and the old copy may start without it."""
    create_small_cluster(cluster, "--meta-nodes=1", mount_count=1, lease_seconds=LEASE_SECONDS)
    save_file_after_copy(cluster, lambda pids: suspend_processes(*map(pids.get, DEPOT_NAMES[1:])))
    is_detected = run_old_copy(cluster, *depot_names)
    check_precondition(find_read_error(cluster.mounts[0] / "file", CONTENT) is None, "no content")
    missing_count = cluster.query_json("fsck")["missing_allocations"]
    assert missing_count == 0, f"{missing_count} of 3 copies were freed; {is_detected=}"


def test_control_one_restored_node_loses_no_change_on_full_disks(cluster):
    """J4 for K7: a witness record is rewritten in place, so a full depot still stores it."""
    mount = create_cluster_on_small_disks(cluster)
    wait_for_witnesses(cluster)
    write_synced_file(mount / "file", CONTENT)
    cluster.stop_processes("meta2")
    fill_disks(cluster)
    pids = get_pids(cluster)
    suspend_processes(pids["meta0"])
    copy_data_directories(cluster, "meta0")
    resume_processes(pids["meta0"])
    (mount / "file").rename(mount / "renamed")
    kill_all_processes(pids)
    cluster.stop()
    restore_data_directories(cluster, "meta0")
    try_start_processes(cluster, "meta0", "meta2", *DEPOT_NAMES)
    time.sleep(8)
    assert find_leader(cluster, 0) is None, "the restored and the lagging node have a leader"
    cluster.start_all()
    assert os.listdir(mount) == ["renamed"]
