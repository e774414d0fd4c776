"""The mount must not apply a thread's current system call to a request of another call."""

import ctypes
import mmap
import os
import signal
import subprocess
import threading
from contextlib import contextmanager
from errno import EINTR, EOPNOTSUPP
from pathlib import Path

import pytest

from harness.history.async_queues import QUEUE_TYPES, get_queue
from harness.history.system_calls import RWF_NOAPPEND
from harness.kernel import HAS_NOAPPEND_FLAG, HAS_SHARED_MAPPINGS
from support import KIB, make_depot_option, run_command

SIZE = 256 * KIB
needs_mappings = pytest.mark.skipif(not HAS_SHARED_MAPPINGS, reason="needs shared mappings")
needs_noappend = pytest.mark.skipif(not HAS_NOAPPEND_FLAG, reason="needs RWF_NOAPPEND")


def create_log(cluster, content):
    """Returns the file's path on each of two mounts."""
    cluster.create("--no-throttle", make_depot_option(4), mount_count=2)
    (cluster.mounts[0] / "log").write_bytes(content)
    return [mount / "log" for mount in cluster.mounts]


def create_mapping(cluster):
    (cluster.mounts[0] / "mapped").write_bytes(b"M" * SIZE)
    return mmap.mmap(os.open(cluster.mounts[0] / "mapped", os.O_RDWR), SIZE)


@contextmanager
def pause_process(pid):
    """Stops `pid` for 50 ms, so that a mount finds the thread in the first call that blocks."""
    timer = threading.Timer(0.05, os.kill, [pid, signal.SIGCONT])
    os.kill(pid, signal.SIGSTOP)
    timer.start()
    try:
        yield
    finally:
        timer.join()


@pytest.mark.parametrize("interface", QUEUE_TYPES)
def test_overwrite_before_append_lands_at_its_offset(cluster, interface):
    """PR1: one thread updates a header asynchronously, and appends a record."""
    header, records = b"[count=00]", b""
    paths = create_log(cluster, header)
    descriptor = os.open(paths[0], os.O_WRONLY | os.O_DIRECT)
    for index in range(20):
        header, record = bytearray(b"[count=%02d]" % (index + 1)), b"record %02d;" % index
        with get_queue(interface).start_transfer(True, descriptor, header, 0):
            assert os.pwritev(descriptor, [record], 0, os.RWF_APPEND) == len(record)
        records += record
    os.fsync(descriptor)
    assert paths[1].read_bytes() == b"[count=20]" + records


def test_overwrite_at_former_end_is_not_taken_for_an_equal_append(cluster):
    """Both calls have one descriptor, buffer and offset, which an append could have had too."""
    paths = create_log(cluster, b"0" * 8)
    descriptor = os.open(paths[0], os.O_RDWR | os.O_DIRECT)
    other_descriptor = os.open(paths[1], os.O_WRONLY | os.O_APPEND | os.O_SYNC)
    pid = cluster.get_processes()["mount0"]["pid"]
    queue, buffer = get_queue("aio"), ctypes.create_string_buffer(b"W" * 8, 8)
    expected = b"0" * 8
    for _ in range(10):
        os.write(other_descriptor, b"o" * 8)
        os.fstat(descriptor)
        with pause_process(pid):
            queue.submit_request(True, descriptor, ctypes.addressof(buffer), 8, len(expected), 0)
            assert os.pwritev(descriptor, [buffer], len(expected), os.RWF_APPEND) == 8
        # G5 allows a refusal without an effect.
        expected += {8: b"W", -EINTR: b"o"}[queue.wait_for_result()] * 8 + b"W" * 8
        os.fsync(descriptor)
        assert paths[1].read_bytes() == expected


@needs_noappend
def test_asynchronous_noappend_before_append_is_not_appended(cluster):
    paths = create_log(cluster, b"0123456789")
    descriptor = os.open(paths[0], os.O_WRONLY | os.O_APPEND | os.O_DIRECT)
    with (pause_process(cluster.get_processes()["mount0"]["pid"]), pytest.raises(OSError) as error,
          get_queue("aio").start_transfer(True, descriptor, bytearray(b"xx"), 3, RWF_NOAPPEND)):
        os.write(descriptor, b"ab")
    os.fsync(descriptor)
    assert (error.value.errno, paths[1].read_bytes()) == (EOPNOTSUPP, b"0123456789ab")


@needs_mappings
@pytest.mark.parametrize("interface", QUEUE_TYPES)
def test_read_before_write_leaves_its_mapped_source_unchanged(cluster, interface):
    """PR2: one thread reads the start of `log` asynchronously, and appends a mapping to it."""
    paths = create_log(cluster, b"L" * SIZE)
    mapping = create_mapping(cluster)
    for attempt in range(30):
        descriptor = os.open(paths[0], os.O_RDWR | os.O_APPEND | os.O_DSYNC)
        with get_queue(interface).start_transfer(False, descriptor, bytearray(SIZE), 0):
            assert os.write(descriptor, mapping) == SIZE
        os.close(descriptor)
        mapping.flush()
        assert (cluster.mounts[1] / "mapped").read_bytes().count(b"M") == SIZE, f"{attempt=}"


@needs_mappings
def test_read_before_equal_read_into_mapping_keeps_later_store(cluster):
    descriptor = os.open(create_log(cluster, b"L" * SIZE)[0], os.O_RDONLY | os.O_DIRECT)
    mapping = create_mapping(cluster)
    for attempt in range(200):
        with get_queue("aio").start_transfer(False, descriptor, bytearray(SIZE), 0):
            assert os.preadv(descriptor, [mapping], 0) == SIZE
            mapping[:4] = b"%04d" % attempt
        mapping.flush()
        assert (cluster.mounts[1] / "mapped").read_bytes()[:5] == b"%04dL" % attempt


def compile_i386_writer(cluster, text, count, offset, flags):
    program = cluster.directory / f"write_{text}"
    run_command("cc", "-m32", "-static", "-nostdlib", "-fno-pie", f'-DTEXT="{text}"',
                f"-DCOUNT={count}", f"-DOFFSET={offset}", f"-DFLAGS={flags}", "-o", program,
                Path(__file__).with_name("pwritev2_i386.c"))
    return program


@needs_noappend
def test_32_bit_noappend_lands_at_its_offset(cluster):
    paths = create_log(cluster, b"")
    offset = (1 << 32) + 5
    os.truncate(paths[0], offset + 5)
    with open(paths[0], "ab") as output:
        subprocess.run([compile_i386_writer(cluster, "new", 1, offset, RWF_NOAPPEND)],
                       stdout=output, check=True, timeout=60)
    assert os.pread(os.open(paths[1], os.O_RDONLY), 100, offset) == b"new\0\0"


def test_32_bit_appends_of_two_mounts_all_succeed(cluster):
    paths = create_log(cluster, b"")
    programs = [compile_i386_writer(cluster, text, 300, 0, os.RWF_APPEND | os.RWF_DSYNC)
                for text in "ab"]
    processes = [subprocess.Popen([program], stdout=os.open(path, os.O_WRONLY))
                 for program, path in zip(programs, paths)]
    assert [process.wait(60) for process in processes] == [0, 0]
    assert bytes(sorted(paths[0].read_bytes())) == b"a" * 300 + b"b" * 300
