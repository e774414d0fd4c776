"""Many processes of one mount that set the size of one file and write to it."""

import multiprocessing
import os
import time

import pytest

from support import KIB, USER_ID, create_directory, make_depot_option, start_workers, switch_user

BLOCK_SIZE = 4 * KIB


@pytest.mark.hard_timeout(600)  # Its 7,680 truncations take as long as the CPUs allow.
def test_other_file_stays_coherent(cluster):
    """copy_file_range copies another mount's synced append while a job sizes its shared file."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    process_count = 256
    directory = create_directory(cluster.mounts[0] / "job", USER_ID)
    barrier = multiprocessing.Barrier(process_count)
    finished_count = multiprocessing.Value("i", 0)

    def write_blocks(index):
        switch_user(USER_ID)
        for step in range(30):
            descriptor = os.open(directory / f"output{step}", os.O_RDWR | os.O_CREAT)
            barrier.wait()
            os.ftruncate(descriptor, process_count * BLOCK_SIZE)
            os.pwrite(descriptor, bytes([index]) * BLOCK_SIZE, index * BLOCK_SIZE)
            os.close(descriptor)
        with finished_count.get_lock():
            finished_count.value += 1

    collect_results = start_workers(write_blocks, process_count)
    writer = os.open(cluster.mounts[1] / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    source = os.open(cluster.mounts[0] / "log", os.O_RDONLY)
    target = os.open(cluster.mounts[0] / "copy", os.O_WRONLY | os.O_CREAT)
    size, max_fsync_seconds = 0, 0
    while finished_count.value < process_count:
        size += os.write(writer, b"record\n")
        start_time = time.monotonic()
        os.fsync(writer)
        max_fsync_seconds = max(max_fsync_seconds, time.monotonic() - start_time)
        copied_size = os.copy_file_range(source, target, size, 0, 0)
        copied_size += os.copy_file_range(source, target, size, copied_size, copied_size)
        assert copied_size == size, (f"end of file at copied_size={copied_size}, expected {size}; "
                                     f"max_fsync_seconds={max_fsync_seconds:.2f}")
    collect_results()
