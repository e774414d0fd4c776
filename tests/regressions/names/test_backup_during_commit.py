"""J27: an incremental backup whose level 0 runs while a commit waits for the metadata disks."""

import multiprocessing
import os
import time

import pytest

from small_cluster import create_small_cluster, enable_fault_shim, set_control_field
from support import check_precondition, create_directory, run_command

NODE_NAMES = ("meta0", "meta1", "meta2")
SYNC_DELAY_MS = 150


@pytest.mark.parametrize("delay_seconds", [pytest.param(0.04, id="during_commit"),
                                           pytest.param(1, id="control")])
def test_incremental_tar_contains_synced_write(cluster, delay_seconds):
    """Level 0 and a level 1 that starts after `fsync` and `close` together have the write."""
    enable_fault_shim(cluster)
    mount, backup_mount = create_small_cluster(cluster)
    del os.environ["LD_PRELOAD"]
    path = create_directory(mount / "tree") / "file"
    output_directory = create_directory(cluster.directory / "output")
    archives = [cluster.directory / f"level{level}.tar" for level in range(2)]
    os.listdir(backup_mount)
    has_written = multiprocessing.Event()

    def write_file():
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"old old")
        os.fsync(descriptor)
        time.sleep(0.5)
        set_control_field(cluster, NODE_NAMES, "sync_delay_ms", SYNC_DELAY_MS)
        os.pwrite(descriptor, b"new", 0)
        has_written.set()
        os.fsync(descriptor)
        os.close(descriptor)
        set_control_field(cluster, NODE_NAMES, "sync_delay_ms", 0)

    def create_archive(archive):
        run_command("tar", "-g", cluster.directory / "snapshot", "-cf", archive, "tree",
                    cwd=backup_mount)

    writer = multiprocessing.Process(target=write_file)
    writer.start()
    check_precondition(has_written.wait(30), "the write did not return within 30 s")
    time.sleep(delay_seconds)
    create_archive(archives[0])
    writer.join()
    check_precondition(writer.exitcode == 0, f"the writer has exit code {writer.exitcode}")
    time.sleep(1)
    create_archive(archives[1])
    for archive in archives:
        run_command("tar", "-g", "/dev/null", "-xf", archive, cwd=output_directory)
    check_precondition((backup_mount / "tree/file").read_bytes() == b"new old", "wrong live bytes")
    content = (output_directory / "tree/file").read_bytes()
    assert content == b"new old", f"the restored file has {content=}"
