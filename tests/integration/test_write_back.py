"""Write-back through real mounts: policy changes, reports of lost writes, and isolation."""

import errno
import itertools
import mmap
import os
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest
from fault_support import find_process, keep_killed, restart_processes, save_file
from support import (CODINGS, MIB, expect_errno, generate_bytes, needs_root, needs_write_back,
                     repeat_calls)
from system_calls import submit_writes

from harness.cluster import migrate_paths, run_exnode, wait_until
from harness.history.system_calls import (Mapping, open_memory_file, read_asynchronously,
                                          read_with_sendfile)
from harness.kernel import HAS_SHARED_MAPPINGS

POLICY_ATTRIBUTE = "user.exnode.policy"
UNUSED_USER_IDS = itertools.count(5101)
SAVED_CONTENT = b"saved" * 400
IMPLICIT_CLOSES = {"dup2": "os.dup2(0, descriptor)",
                   "dup3": "os.dup2(0, descriptor, inheritable=False)",
                   "close_range": "ctypes.CDLL(None).close_range(descriptor, descriptor, 0)",
                   "execve": "os.execv('/bin/true', ['true'])"}

# Each script loses a write to the file argv[1], and no call of it fails.
WRITE_AND_EXIT = """
import os, sys
os.pwrite(os.open(sys.argv[1], os.O_WRONLY), bytes(5000), 0)
os._exit(0)
"""
STORE_AFTER_CLOSE = """
import mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
os.ftruncate(descriptor, 1 << 16)
mapping = mmap.mmap(descriptor, 0)
os.closerange(descriptor, descriptor + 2)
mapping[-4:] = b"lost"
os._exit(0)
"""


@contextmanager
def open_descriptor(path, flags=os.O_RDWR):
    """Yield a descriptor whose close may fail."""
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        with suppress(OSError):
            os.close(descriptor)


@contextmanager
def wait_for_loss(cluster):
    """Leave the block once the first mount has lost further bytes."""
    def count_lost_bytes():
        return cluster.sum_metric("exnode_client_failed_write_bytes_total", name="mount0")

    earlier_count = count_lost_bytes()
    yield
    wait_until(lambda: count_lost_bytes() > earlier_count, 30, "the write is lost")


@pytest.fixture
def full_file(directories):
    """A file with SAVED_CONTENT, which its owner's quota keeps from growing."""
    def is_growth_refused():
        try:
            save_file(probe, b"x")
        except OSError as error:
            return error.errno == errno.EDQUOT
        return False

    path, probe = directories[0] / "file", directories[0] / "probe"
    owner = next(UNUSED_USER_IDS)
    for file in (path, probe):
        save_file(file, SAVED_CONTENT)
        os.chown(file, owner, owner)
    run_exnode("quota", "set", "--user", owner, "--bytes", 100, cwd=directories[0])
    wait_until(is_growth_refused, 30, "the quota applies")
    return path


def test_open_file_is_written_across_alternating_jobs_and_policy_changes(directories):
    path = directories[0] / "log"
    policies = itertools.cycle(["capacity", "archive", "mirror"])
    routes = [lambda policy: migrate_paths(policy, path),
              lambda policy: os.setxattr(path, POLICY_ATTRIBUTE, policy.encode()),
              lambda policy: migrate_paths(policy, directories[1]),
              lambda policy: run_exnode("policy", "set", directories[1] / "log", policy)]
    records = [generate_bytes(70_000, seed) for seed in range(2 * len(routes))]
    with open(path, "ab", buffering=0) as file:
        for record, change_policy in zip(records, itertools.cycle(routes)):
            change_policy(next(policies))
            file.write(record)
            os.fsync(file.fileno())
    assert (directories[1] / "log").read_bytes() == b"".join(records)


def test_stream_is_saved_while_another_mount_keeps_changing_its_policy(directories):
    content = generate_bytes(40 * MIB, 1)
    (directories[0] / "file").touch()
    policies = itertools.cycle(name.encode() for name in CODINGS)
    with repeat_calls([lambda: os.setxattr(directories[1] / "file", POLICY_ATTRIBUTE,
                                           next(policies))]):
        save_file(directories[0] / "file", content)
    assert (directories[1] / "file").read_bytes() == content


@needs_root
@pytest.mark.parametrize("script", [
    WRITE_AND_EXIT, pytest.param(STORE_AFTER_CLOSE, marks=pytest.mark.skipif(
        not HAS_SHARED_MAPPINGS, reason="test_kernel_features.py checks that mmap is refused"))
], ids=["write", "mapping"])
@needs_write_back
def test_loss_of_an_exited_writer_fails_the_next_fsync_only(shared_cluster, full_file, script):
    with wait_for_loss(shared_cluster):
        subprocess.run([sys.executable, "-c", script, full_file], check=True, timeout=60)
    with open_descriptor(full_file, os.O_RDONLY) as descriptor:
        with expect_errno(errno.EDQUOT):
            os.fsync(descriptor)
        os.fsync(descriptor)
        assert os.pread(descriptor, len(SAVED_CONTENT), 0) == SAVED_CONTENT


@needs_root
@pytest.mark.parametrize("statement", IMPLICIT_CLOSES.values(), ids=IMPLICIT_CLOSES)
@needs_write_back
def test_loss_during_an_implicit_close_fails_the_next_fsync(full_file, statement):
    script = ("import ctypes, os, sys; descriptor = os.open(sys.argv[1], os.O_WRONLY); "
              f"os.write(descriptor, bytes(5000)); {statement}")
    subprocess.run([sys.executable, "-c", script, full_file], check=True, timeout=60)
    with open_descriptor(full_file, os.O_RDONLY) as descriptor, expect_errno(errno.EDQUOT):
        os.fsync(descriptor)


@needs_root
@needs_write_back
def test_background_loss_fails_the_reader_of_its_bytes_and_the_next_close(shared_cluster,
                                                                          full_file):
    with open_descriptor(full_file) as writer, open_descriptor(full_file, os.O_RDONLY) as reader:
        # The wait starts child processes, which close their copies of `writer`.
        with wait_for_loss(shared_cluster):
            os.pwrite(writer, bytes(3000), 1000)
        with expect_errno(errno.EDQUOT):
            os.pread(reader, 10, 1500)
        assert os.pread(reader, 1000, 0) == SAVED_CONTENT[:1000]
        with expect_errno(errno.EDQUOT):
            os.close(os.open(full_file, os.O_WRONLY))
        assert full_file.read_bytes() == SAVED_CONTENT
        os.close(os.open(full_file, os.O_WRONLY))
        # A handle that has written gets its own report.
        with expect_errno(errno.EDQUOT), open(full_file, "r+b") as file:
            file.write(SAVED_CONTENT[:1])
        os.close(os.open(full_file, os.O_WRONLY))


@needs_root
@needs_write_back
def test_sendfile_of_a_lost_extension_fails_instead_of_ending_early(shared_cluster, full_file):
    with open_descriptor(full_file) as writer, open(os.devnull, "wb") as output:
        with wait_for_loss(shared_cluster):
            os.pwrite(writer, b"lost", 8192)
        assert full_file.stat().st_size == len(SAVED_CONTENT)
        with open_descriptor(full_file, os.O_RDONLY) as reader:
            assert os.fstat(reader).st_size == len(SAVED_CONTENT)
            assert os.pread(reader, MIB, 0) == SAVED_CONTENT
        with pytest.raises(OSError):
            os.sendfile(output.fileno(), writer, 8192, 4)
        with expect_errno(errno.EDQUOT):
            os.fsync(writer)
        assert full_file.stat().st_size == len(SAVED_CONTENT)


def read_with_mapping(descriptor, length, offset):
    with mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
        with open_memory_file() as copy:  # A failed page fault is then EFAULT, not SIGBUS.
            copy.write(mapping)
            return os.pread(copy.fileno(), length, offset)


def read_to_seek_end(descriptor, length, offset):
    size = os.lseek(descriptor, 0, os.SEEK_END)
    return os.pread(descriptor, length, offset).ljust(size - offset, b"\0")


@needs_root
@pytest.mark.parametrize("read, write_flags", [
    (read_with_sendfile, 0), (read_with_sendfile, os.O_APPEND), (read_with_mapping, 0),
    (read_asynchronously, os.O_APPEND), (read_to_seek_end, 0)])
@needs_write_back
def test_new_handle_reads_saved_content_beside_an_idle_writer_with_a_loss(
        shared_cluster, full_file, read, write_flags):
    with open_descriptor(full_file, os.O_RDWR | write_flags) as writer:
        with wait_for_loss(shared_cluster):
            os.pwrite(writer, b"lost" * 5000, 500)
        with open_descriptor(full_file, os.O_DIRECT * (read is read_asynchronously)) as reader:
            assert read(reader, MIB, 0) == SAVED_CONTENT
            assert os.fstat(reader).st_size == len(SAVED_CONTENT)
            with pytest.raises(OSError):
                read_with_sendfile(writer, MIB, 500)


def read_with_copy(descriptor, length, offset):
    with tempfile.TemporaryFile(dir=Path(f"/proc/self/fd/{descriptor}").resolve().parent) as copy:
        count = os.copy_file_range(descriptor, copy.fileno(), length, offset, 0)
        return os.pread(copy.fileno(), count, 0)


@contextmanager
def map_file(descriptor, length):
    mapping = Mapping(descriptor, length, writable=False)
    try:
        yield mapping
    finally:
        mapping.unmap_pages()


@needs_root
@needs_write_back
def test_fstat_shows_a_loss_only_after_its_handle_has_failed(shared_cluster, full_file):
    with open_descriptor(full_file, os.O_WRONLY) as writer:
        with wait_for_loss(shared_cluster):
            os.pwrite(writer, b"lost", 9000)
        assert full_file.stat().st_size == len(SAVED_CONTENT)
        assert os.fstat(writer).st_size == 9004
        with expect_errno(errno.EDQUOT):
            os.fsync(writer)
        assert os.fstat(writer).st_size == len(SAVED_CONTENT)


@needs_root
@needs_write_back
def test_fstat_keeps_its_size_after_another_process_has_found_the_saved_end(
        shared_cluster, full_file):
    seek = "import os, sys; print(os.lseek(os.open(sys.argv[1], os.O_RDONLY), 0, os.SEEK_END))"
    with open_descriptor(full_file, os.O_WRONLY) as writer:
        with wait_for_loss(shared_cluster):
            os.pwrite(writer, b"lost", 9000)
        for _ in range(3):
            output = subprocess.check_output([sys.executable, "-c", seek, full_file])
            assert int(output) == len(SAVED_CONTENT)
            assert full_file.stat().st_size == len(SAVED_CONTENT)
            assert os.fstat(writer).st_size == 9004
        with expect_errno(errno.EDQUOT):
            os.fsync(writer)
        assert os.fstat(writer).st_size == len(SAVED_CONTENT)


@needs_root
@needs_write_back
def test_page_fault_that_waits_for_a_lost_append_fails(full_file):
    with open_descriptor(full_file, os.O_WRONLY | os.O_APPEND) as writer, \
            open_descriptor(full_file, os.O_RDONLY) as reader, map_file(reader, MIB) as mapping:
        os.write(writer, b"lost")
        assert mapping.read_range(len(SAVED_CONTENT), 4) == b""


@needs_root
@pytest.mark.parametrize("write_flags", [0, os.O_APPEND], ids=["extension", "append"])
@needs_write_back
def test_handles_that_can_have_seen_only_the_size_of_a_lost_write_fail(full_file, write_flags):
    reads = [read_asynchronously, read_with_copy, read_with_sendfile, os.pread,
             lambda descriptor, *_: os.lseek(descriptor, 0, os.SEEK_END)]
    with ExitStack() as stack:
        readers = [stack.enter_context(open_descriptor(full_file, os.O_DIRECT)) for _ in reads]
        with open_descriptor(full_file, os.O_WRONLY | write_flags) as writer:
            os.pwrite(writer, b"lost", len(SAVED_CONTENT))
        for read, reader in zip(reads, readers):
            assert os.fstat(reader).st_size == len(SAVED_CONTENT) + len(b"lost")
            assert full_file.stat().st_size == len(SAVED_CONTENT)
            with map_file(reader, MIB) as mapping:
                assert mapping.read_range(len(SAVED_CONTENT), 4) == b""
            with pytest.raises(OSError) as error:
                read(reader, 4, len(SAVED_CONTENT))
            assert error.value.errno in (errno.EDQUOT, errno.EIO)
        assert [os.fstat(reader).st_size for reader in readers] == [len(SAVED_CONTENT)] * len(reads)


@pytest.mark.parametrize("write_flags", [0, os.O_APPEND], ids=["extension", "append"])
def test_size_of_a_write_in_progress_exposes_no_page_padding(directories, write_flags):
    def write_record():
        os.write(writer, b"record")

    def read_last_byte():
        assert mapping.read_range(os.fstat(reader).st_size - 1, 1) == b"d"

    path = directories[0] / "log"
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT | write_flags) as writer, \
            open_descriptor(path, os.O_RDONLY) as reader, map_file(reader, 64 * MIB) as mapping:
        write_record()
        with repeat_calls([write_record] + 4 * [read_last_byte]):
            time.sleep(3)


def test_writes_finish_while_writers_under_an_unplaceable_policy_wait(cluster):
    with open(find_process(cluster, "mount0")["config"], "a") as config:
        config.write('write_timeout = "60s"\ndirty_limit = "32MiB"\n')
    restart_processes(cluster, name="mount0")
    directory = cluster.mounts[0] / "archived"
    directory.mkdir()
    run_exnode("policy", "set", directory, "archive")
    content = generate_bytes(MIB, 1)
    source = cluster.directory / "source"
    source.write_bytes(content)

    with ExitStack() as stack, keep_killed(cluster, cluster.list_processes(tier="archive")[:3]):
        descriptor = stack.enter_context(
            open_descriptor(directory / "asynchronous", os.O_WRONLY | os.O_CREAT | os.O_DIRECT))
        os.ftruncate(descriptor, 4 * MIB)
        os.unlink(directory / "asynchronous")
        wait_until(lambda: "cannot be placed" in run_exnode("policy", "explain", "archive",
                                                            cwd=directory).stdout,
                   30, "the depots are marked down")
        writers = [subprocess.Popen(["dd", f"if={source}", f"of={directory}/{index}", "bs=1M",
                                     "conv=fsync", "status=none"]) for index in range(64)]
        wait_until(lambda: cluster.sum_metric("exnode_client_dirty_bytes", name="mount0")
                   > 20 * MIB, 30, "the writers hold their share of memory")
        stack.enter_context(submit_writes(descriptor, content[:4096], 700))
        save_file(cluster.mounts[0] / "mirrored", 40 * content)
        with open_descriptor(cluster.mounts[0] / "mirrored") as reader:
            assert read_with_mapping(reader, MIB, 0) == content
        assert all(writer.poll() is None for writer in writers)
    assert {writer.wait(60) for writer in writers} == {0}
    assert (cluster.mounts[1] / "mirrored").read_bytes() == 40 * content
    assert all(path.read_bytes() == content for path in (cluster.mounts[1] / "archived").iterdir())


@needs_write_back
def test_scattered_commits_of_two_mounts_survive_a_failover(cluster):
    """Commits of many extents wait in the leader's queue, which a failover discards."""
    block_size, block_count = 512, 40000
    data = generate_bytes(block_size * block_count, 1)
    indexes = random.Random(1).sample(range(block_count), block_count)
    (cluster.mounts[0] / "file").touch()
    leader = cluster.find_leader(0)

    def write_blocks(mount_index):
        with open(cluster.mounts[mount_index] / "file", "r+b", buffering=0) as file:
            for count, index in enumerate(indexes[mount_index::2]):
                offset = index * block_size
                os.pwrite(file.fileno(), data[offset:offset + block_size], offset)
                if (mount_index, count) == (0, block_count // 4):
                    cluster.kill_processes([leader])
            os.fsync(file.fileno())

    with ThreadPoolExecutor() as executor:
        list(executor.map(write_blocks, range(2)))
    assert (cluster.mounts[1] / "file").read_bytes() == data
