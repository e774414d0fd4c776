"""Stores, appends and copies whose requests omit something, beside another mount's writes."""

import ctypes
import fcntl
import mmap
import os
import resource
import signal
import struct
import termios
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from small_cluster import resume_processes, suspend_mount, suspend_processes, wait_until_idle
from support import (KIB, call_with_timeout, capture_error, check_precondition, libc,
                     make_depot_option, run_command, run_workers, start_workers, wait_until)

SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209
IOCB_CMD_PWRITE = 1
AT_EMPTY_PATH, AT_STATX_DONT_SYNC = 0x1000, 0x4000


def create_shared_file(cluster, content, writer_index=0):
    """Starts a cluster with two mounts, and returns one file's path on each."""
    cluster.create(make_depot_option(ssd=4), mount_count=2)
    paths = [mount / "file" for mount in cluster.mounts]
    paths[writer_index].write_bytes(content)
    return paths


def append_with_aio(descriptor, content):
    """Writes `content` with io_submit and RWF_APPEND; returns the byte count or -errno."""
    context = ctypes.c_ulong()
    check_precondition(libc.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0, "io_setup failed")
    buffer = ctypes.create_string_buffer(content)
    control_block = ctypes.create_string_buffer(struct.pack(
        "QIIHhIQQqQII", 0, 0, os.RWF_APPEND, IOCB_CMD_PWRITE, 0, descriptor,
        ctypes.addressof(buffer), len(content), 0, 0, 0, 0))
    pointer = ctypes.c_void_p(ctypes.addressof(control_block))
    if libc.syscall(SYS_IO_SUBMIT, context, ctypes.c_long(1), ctypes.byref(pointer)) != 1:
        return -ctypes.get_errno()
    event = ctypes.create_string_buffer(32)
    libc.syscall(SYS_IO_GETEVENTS, context, ctypes.c_long(1), ctypes.c_long(1), event, None)
    return struct.unpack("QQqq", event)[2]


def test_mapped_store_keeps_other_bytes_of_page(cluster):
    """A store through a mapping does not undo another mount's synced bytes in the same page."""
    paths = create_shared_file(cluster, b"." * 8 * KIB)
    offset = 100
    mapping = mmap.mmap(os.open(paths[0], os.O_RDWR), 8 * KIB)
    mapping[:4] = b"AAAA"
    writer = os.open(paths[1], os.O_RDWR)
    os.pwrite(writer, b"BBBB", offset)
    mapping[4:8] = b"aaaa"
    os.fsync(writer)
    mapping.flush()
    content = paths[1].read_bytes()
    assert (content[:8], content[offset:offset + 4]) == (b"AAAAaaaa", b"BBBB")


def test_asynchronous_append_keeps_synced_record(cluster):
    """RWF_APPEND through AIO appends or fails; it never replaces another mount's synced record."""
    paths = create_shared_file(cluster, b"header\n")
    first = os.open(paths[0], os.O_WRONLY)
    is_accepted = append_with_aio(first, b"AAAA\n") > 0
    second = os.open(paths[1], os.O_WRONLY | os.O_APPEND)
    os.write(second, b"BBBB\n")
    os.fsync(second)
    is_saved = capture_error(os.fsync, first) is None and is_accepted
    content = paths[1].read_bytes()
    assert b"BBBB\n" in content and (b"AAAA\n" in content or not is_saved), f"content={content}"


def test_append_flag_after_plain_write_keeps_synced_record(cluster):
    """pwritev2 with RWF_APPEND appends, also right after a plain write at the end of the file."""
    paths = create_shared_file(cluster, b"header\n")
    first = os.open(paths[0], os.O_WRONLY)
    second = os.open(paths[1], os.O_WRONLY | os.O_APPEND)
    os.pwrite(first, b"-", 7)
    os.pwritev(first, [b"AAAA\n"], 0, os.RWF_APPEND)
    # The first byte may legally be replaced by the concurrent plain write.
    os.write(second, b"-BBBB\n")
    os.fsync(second)
    is_saved = capture_error(os.fsync, first) is None
    content = paths[1].read_bytes()
    assert b"BBBB\n" in content and (b"AAAA\n" in content or not is_saved), f"content={content}"


def test_mapping_on_paused_mount_is_not_stale(cluster):
    """A load after another mount's fsync gives the new byte, waits or fails (P2)."""
    paths = create_shared_file(cluster, b"A" * 4 * KIB)
    pid = cluster.get_processes()["mount0"]["pid"]
    mapping = mmap.mmap(os.open(paths[0], os.O_RDONLY), 4 * KIB, prot=mmap.PROT_READ)
    check_precondition(mapping[:1] == b"A", "the first load gave a wrong byte")
    suspend_mount(pid)
    try:
        writer = os.open(paths[1], os.O_WRONLY)
        os.pwrite(writer, b"B", 0)
        os.fsync(writer)
        assert call_with_timeout(lambda: mapping[:1], 3) != b"A"
    finally:
        os.kill(pid, signal.SIGCONT)


def read_kernel_size(descriptor):
    """Sends no request."""
    status = ctypes.create_string_buffer(256)
    libc.statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, status)
    return struct.unpack_from("Q", status, 40)[0]


@pytest.mark.parametrize("has_pages", [False, True])
def test_paused_mount_gives_no_false_end_of_file(cluster, has_pages):
    """A file with a writable handle or a READ in progress would keep its size (K18)."""
    paths = create_shared_file(cluster, b"A" * 100, writer_index=1)
    pid = cluster.get_processes()["mount0"]["pid"]
    source, copy = os.open(paths[0], os.O_RDONLY), os.memfd_create("copy")
    if has_pages:
        os.sendfile(os.memfd_create("earlier copy"), source, 0, 100)
    wait_until_idle(pid)
    suspend_mount(pid)
    try:
        os.write(os.open(paths[1], os.O_WRONLY | os.O_APPEND | os.O_SYNC), b"B" * 100)
        assert wait_until(lambda: read_kernel_size(source) > 200, 30)
        assert fcntl.ioctl(source, termios.FIONREAD, bytes(4)) == struct.pack("i", 100)
        wait_for_copy = start_workers(lambda _: os.sendfile(copy, source, 0, 64 * KIB), 1)
        time.sleep(0.2)
    finally:
        os.kill(pid, signal.SIGCONT)
    assert (wait_for_copy(), os.pread(copy, 64 * KIB, 0)) == ([200], b"A" * 100 + b"B" * 100)


@pytest.mark.parametrize("is_closed", [False, True])
def test_append_after_pause_has_the_offset_of_the_end(cluster, is_closed):
    paths = create_shared_file(cluster, b"A" * 100, writer_index=1)
    pid = cluster.get_processes()["mount0"]["pid"]
    reader = os.open(paths[0], os.O_RDONLY)
    wait_until_idle(pid)
    suspend_mount(pid)
    is_hidden = wait_until(lambda: read_kernel_size(reader) > 100, 30)
    os.kill(pid, signal.SIGCONT)
    assert is_hidden
    if is_closed:
        os.close(reader)
    writer = os.open(paths[0], os.O_WRONLY | os.O_APPEND)
    os.write(writer, b"B")
    assert (os.lseek(writer, 0, os.SEEK_CUR), paths[0].read_bytes()) == (101, b"A" * 100 + b"B")


@pytest.mark.parametrize("segment_size, record_count", [
    (8, 200), (8 * KIB, 10), (16 * KIB, 5),
    pytest.param(64 * KIB, 2, marks=pytest.mark.xfail(
        reason="K15: an append of over 16 MiB is not joined", strict=False))])
def test_gathered_append_is_atomic(cluster, segment_size, record_count):
    """A writev of 300 segments with O_APPEND is not torn by another mount's append."""
    paths = create_shared_file(cluster, b"")
    segment_count = 300

    def append_records(index):
        descriptor = os.open(paths[index], os.O_WRONLY | os.O_APPEND | os.O_SYNC)
        segments = [bytearray([b"AB"[index]]) * segment_size for _ in range(segment_count)]
        for _ in range(record_count):
            os.writev(descriptor, [*segments, b"\n"])

    run_workers(append_records, 2)
    records = paths[0].read_bytes().splitlines()
    expected = (b"A" * segment_size * segment_count, b"B" * segment_size * segment_count)
    torn_count = sum(record not in expected for record in records)
    assert (len(records), torn_count) == (2 * record_count, 0)


def test_copy_after_lazy_unmount_is_complete(cluster):
    """copy_file_range on an open handle copies synced bytes or fails, also after `umount -l`."""
    paths = create_shared_file(cluster, b"old")
    source = os.open(paths[0], os.O_RDONLY)
    destination = os.open(cluster.mounts[0] / "copy", os.O_RDWR | os.O_CREAT)
    run_command("umount", "-l", cluster.mounts[0])
    writer = os.open(paths[1], os.O_WRONLY | os.O_APPEND)
    os.write(writer, b"new")
    os.fsync(writer)
    if capture_error(os.copy_file_range, source, destination, 100) is None:
        assert os.pread(destination, 100, 0) == b"oldnew"


def test_long_append_respects_the_file_size_limit(cluster):
    """The kernel shortens such a call, and so sends fewer requests than its length implies."""
    paths = create_shared_file(cluster, b"")
    descriptor = os.open(paths[0], os.O_WRONLY | os.O_APPEND)
    record = bytes(3072 * KIB)
    resource.setrlimit(resource.RLIMIT_FSIZE, (8192 * KIB, 8192 * KIB))
    assert [os.write(descriptor, record) for _ in range(3)] == [len(record)] * 2 + [2048 * KIB]
    os.close(descriptor)
    assert paths[1].stat().st_size == 8192 * KIB


@pytest.mark.parametrize("signal_number", [
    pytest.param(signal.SIGKILL, id="killed", marks=pytest.mark.xfail(
        reason="K20: no process is left to drop the pages", strict=False)),
    pytest.param(signal.SIGSTOP, id="frozen", marks=pytest.mark.xfail(
        reason="K18, K21: a program can run before the mount and its watchdog", strict=False))])
def test_mapping_is_not_stale_without_watchdog(cluster, signal_number):
    paths = create_shared_file(cluster, b"A" * 4 * KIB)
    pid = cluster.get_processes()["mount0"]["pid"]
    watchdog_pid = int(run_command("pgrep", "--parent", pid, "abort-watchdog").stdout)
    mapping = mmap.mmap(os.open(paths[0], os.O_RDONLY), 4 * KIB, prot=mmap.PROT_READ)
    check_precondition(mapping[:1] == b"A", "the first load gave a wrong byte")
    for target in watchdog_pid, pid:
        os.kill(target, signal_number)
    try:
        os.pwrite(os.open(paths[1], os.O_WRONLY | os.O_SYNC), b"B", 0)
        assert call_with_timeout(lambda: mapping[:1], 3) != b"A"
    finally:
        if signal_number == signal.SIGSTOP:
            for target in watchdog_pid, pid:
                os.kill(target, signal.SIGCONT)


@pytest.mark.xfail(reason="K20, J22: no process runs that could change the size", strict=False)
def test_frozen_mount_gives_no_false_end_of_file(cluster):
    paths = create_shared_file(cluster, b"A" * 100, writer_index=1)
    pid = cluster.get_processes()["mount0"]["pid"]
    pids = int(run_command("pgrep", "--parent", pid, "abort-watchdog").stdout), pid
    source, copy = os.open(paths[0], os.O_RDONLY), os.memfd_create("copy")
    writer = os.open(paths[1], os.O_WRONLY | os.O_APPEND | os.O_SYNC)
    suspend_processes(pids[0])
    suspend_mount(pid)
    try:
        os.write(writer, b"B" * 100)
        with ThreadPoolExecutor(1) as executor:
            length = executor.submit(os.sendfile, copy, source, 100, 100)
            time.sleep(0.2)
            resume_processes(*pids)
    finally:
        resume_processes(*pids)
    assert length.result() == 100
