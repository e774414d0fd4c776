"""Writes at the end of a file whose flags the mount cannot read, while another mount moves it."""

import ctypes
import fcntl
import itertools
import multiprocessing
import os
import signal
import subprocess
import time
from errno import EINTR
from pathlib import Path

import pytest

from mappings.test_asynchronous_io import OP_WRITE, Ring, make_submission, write_through_ring
from mappings.test_untraceable_callers import create_contained_file
from small_cluster import suspend_mount
from support import MIB, capture_error, run_command, run_workers, start_workers

CALLERS = ["ring", "direct_ring", "untraceable"]
RECORD_SIZE = 8


def open_writer(cluster, caller):
    """Returns write(content, flags, offset) for an empty file, and its path on another mount."""
    paths = [cluster.directory / "mnt1/file", create_contained_file(cluster, 1 << 40)]
    if caller == "untraceable":
        paths.reverse()
    os.truncate(paths[0], 0)
    descriptor = os.open(paths[0], os.O_WRONLY | (os.O_DIRECT if caller == "direct_ring" else 0))

    def write_record(content, flags=0, offset=0):
        if caller == "untraceable":
            result = os.pwritev(descriptor, [content], offset, flags)
        else:
            # G5: a call that overlaps another mount's change. os.pwritev repeats it too.
            while (result := write_through_ring(descriptor, content, flags, offset)) == -EINTR:
                pass
        assert result == len(content), f"{result=}"
        os.fsync(descriptor)
        return result

    return write_record, paths[1]


def count_for_seconds(seconds):
    deadline = time.monotonic() + seconds
    return itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count())


@pytest.mark.parametrize("caller", ["ring", "direct_ring", pytest.param(
    "untraceable", marks=pytest.mark.xfail(
        reason="G9: the append can count as a plain write", strict=False))])
def test_appends_beside_truncations_leave_no_hole(cluster, caller):
    write_record, other_path = open_writer(cluster, caller)
    wait_for_appends = start_workers(lambda _: sum(
        write_record(b"A" * RECORD_SIZE, os.RWF_APPEND) for _ in count_for_seconds(5)), 1)
    descriptor = os.open(other_path, os.O_RDWR)
    for step in count_for_seconds(5):
        os.ftruncate(descriptor, 0)
        time.sleep(step % 20 / 1000)
        assert 0 not in os.pread(descriptor, MIB, 0), f"{step=}"
    assert wait_for_appends()[0] > 0


@pytest.mark.parametrize("caller", CALLERS)
def test_concurrent_appends_are_saved_once(cluster, caller):
    write_record, other_path = open_writer(cluster, caller)
    descriptor = os.open(other_path, os.O_WRONLY | os.O_APPEND | os.O_SYNC)

    def append_records(rank):
        records = (b"%d%06d\n" % (rank, step) for step in count_for_seconds(5))
        return [record for record in records
                if (os.write(descriptor, record) if rank else write_record(record, os.RWF_APPEND))]

    first, second = run_workers(append_records, 2)
    assert sorted(other_path.read_bytes().splitlines(keepends=True)) == first + second


@pytest.mark.parametrize("caller", ["ring", "untraceable"])
def test_plain_writes_beside_truncations_keep_their_offsets(cluster, caller):
    write_record, other_path = open_writer(cluster, caller)
    wait_for_writes = start_workers(lambda _: [
        write_record(b"%08d" % step, 0, step * RECORD_SIZE) for step in count_for_seconds(5)], 1)
    descriptor = os.open(other_path, os.O_RDWR)
    for step in count_for_seconds(5):
        os.ftruncate(descriptor, 0)
        time.sleep(step % 20 / 1000)
        content = os.pread(descriptor, MIB, 0)
        assert not content or (int(content[-RECORD_SIZE:]) + 1) * RECORD_SIZE == len(content)
    wait_for_writes()


@pytest.mark.parametrize("caller", ["ring", "direct_ring"])
def test_long_first_append_replaces_no_saved_bytes(cluster, caller):
    """The append waits in a paused mount's queue while the other mount's append commits."""
    write_record, other_path = open_writer(cluster, caller)
    descriptor = os.open(other_path, os.O_WRONLY | os.O_APPEND | os.O_SYNC)
    pid = cluster.get_processes()["mount1"]["pid"]
    suspend_mount(pid)
    collect_results = start_workers(lambda rank: (
        os.write(descriptor, b"B" * 3 * MIB) if rank
        else write_record(b"A" * 3 * MIB, os.RWF_APPEND)), 2)
    time.sleep(2.5)
    os.kill(pid, signal.SIGCONT)
    collect_results()
    content = other_path.read_bytes()
    assert [content.count(value) for value in b"AB\0"] == [3 * MIB, 3 * MIB, 0]


def test_append_after_lazy_unmount_leaves_no_hole(cluster):
    other_path = create_contained_file(cluster)
    descriptor = os.open(cluster.mounts[1] / "file", os.O_WRONLY)
    write_through_ring(descriptor, b"AAAA", os.RWF_APPEND)
    run_command("umount", "--lazy", cluster.mounts[1])
    os.truncate(other_path, 0)
    write_through_ring(descriptor, b"BBBB", os.RWF_APPEND)
    capture_error(os.fsync, descriptor)
    assert other_path.read_bytes() in (b"", b"BBBB")


def test_locked_writes_to_a_growing_file_are_saved(cluster):
    paths = [create_contained_file(cluster, 1 << 40), cluster.mounts[1] / "file"]
    os.truncate(paths[0], 0)

    def increment_counters(rank):
        descriptor = os.open(paths[rank % 2], os.O_RDWR)
        for offset in range(100):
            fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, offset)
            os.pwrite(descriptor, bytes([sum(os.pread(descriptor, 1, offset)) + 1]), offset)
            fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, offset)

    run_workers(increment_counters, 8)
    assert paths[1].read_bytes() == bytes([8] * 100)


@pytest.mark.xfail(reason="G5: the flags of an io_uring write are unknown", strict=False)
def test_concurrent_plain_writes_need_no_repetition(cluster):
    paths = [create_contained_file(cluster, 1 << 40), cluster.mounts[1] / "file"]
    barrier = multiprocessing.Barrier(2)

    def write_bytes(rank):
        ring, buffer = Ring(8), ctypes.create_string_buffer(b"x")
        descriptor = os.open(paths[rank], os.O_WRONLY)
        results = set()
        for offset in range(50):
            barrier.wait(60)
            results.update(ring.run_batch(make_submission(OP_WRITE, descriptor, buffer, 1, offset)))
        return results

    assert run_workers(write_bytes, 2) == [{1}, {1}]


def test_overwrites_at_a_former_end_are_not_refused(cluster):
    other_path = create_contained_file(cluster, 1 << 40)
    descriptor = os.open(cluster.mounts[1] / "file", os.O_RDWR)
    os.write(descriptor, bytes(RECORD_SIZE))
    os.write(os.open(other_path, os.O_WRONLY | os.O_APPEND | os.O_SYNC), bytes(MIB))
    time.sleep(1)
    ring, buffer = Ring(8), ctypes.create_string_buffer(RECORD_SIZE)
    for offset in range(RECORD_SIZE, 5 * RECORD_SIZE, RECORD_SIZE):
        submission = make_submission(OP_WRITE, descriptor, buffer, RECORD_SIZE, offset)
        assert ring.run_batch(submission) == [RECORD_SIZE]


@pytest.mark.parametrize("is_32_bit", [False, True])
def test_untraceable_program_survives_truncations_of_its_output(cluster, is_32_bit):
    paths = [create_contained_file(cluster, 1 << 40), cluster.mounts[1] / "file"]
    command = ["seq", "inf"]
    if is_32_bit:
        paths.reverse()
        command = [cluster.directory / "write_i386"]
        run_command("cc", "-m32", "-static", "-nostdlib", "-fno-pie", "-o", *command,
                    Path(__file__).with_name("write_i386.c"))
    with open(paths[0], "wb") as output:
        process = subprocess.Popen(command, stdout=output)
    for _ in range(20):
        time.sleep(0.05)
        os.truncate(paths[1], 0)
    assert process.poll() is None


def test_queued_append_leaves_no_hole_after_a_truncation(cluster):
    write_record, other_path = open_writer(cluster, "ring")
    write_record(b"header")
    pid = cluster.get_processes()["mount1"]["pid"]
    suspend_mount(pid)
    wait_for_append = start_workers(lambda _: write_record(b"AAAA", os.RWF_APPEND), 1)
    os.truncate(other_path, 0)
    os.kill(pid, signal.SIGCONT)
    wait_for_append()
    assert other_path.read_bytes() == b"AAAA"
