"""Calls whose result the kernel derives from its own sizes, pages, ACLs and dentries."""

import errno
import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from itertools import product

import pytest

from harness.cluster import run_exnode, wait_until
from harness.history.system_calls import (Mapping, read_asynchronously, read_optional_xattr,
                                          read_with_sendfile, set_lock)
from harness.kernel import HAS_SHARED_MAPPINGS
from support import MIB, act_as, expect_errno, needs_root, repeat_calls, uses_shared_mappings
from system_calls import allocate_range, encode_acl_entries, write_asynchronously

PAGE_SIZE = mmap.PAGESIZE
RWF_NOAPPEND = 0x20
USER = 4001
ACCESS_ACL = "system.posix_acl_access"
LOCK_FAMILIES = ["fcntl", "ofd", "flock"]


@pytest.fixture
def paths(directories):
    (directories[0] / "file").touch()
    return [directory / "file" for directory in directories]


@pytest.fixture
def open_file():
    """Return os.open, with descriptors that are closed after the test."""
    descriptors = []
    yield lambda *arguments: descriptors.append(os.open(*arguments)) or descriptors[-1]
    for descriptor in descriptors:
        with suppress(OSError):
            os.close(descriptor)


@pytest.mark.parametrize("flags, reads_capabilities", [
    (os.O_WRONLY | os.O_APPEND, False), (os.O_RDWR | os.O_APPEND, False), (os.O_WRONLY, False),
    (os.O_WRONLY, True)])
def test_failing_asynchronous_writes_keep_concurrent_appends(paths, open_file, flags,
                                                             reads_capabilities):
    descriptor = open_file(paths[0], flags | os.O_DIRECT)
    appender = open_file(paths[1], os.O_WRONLY | os.O_APPEND | os.O_SYNC)
    records = [b"%07d\n" % index for index in range(100)]

    def fail_write():
        if reads_capabilities:  # As the kernel does before an ftruncate.
            read_optional_xattr(descriptor, "security.capability")
        assert write_asynchronously(descriptor, address=0, size=MIB) == -errno.EFAULT

    with repeat_calls([fail_write]):
        for record in records:
            os.write(appender, record)
    assert paths[1].read_bytes() == b"".join(records)


def test_ftruncate_works_after_a_failed_asynchronous_write(paths, open_file):
    descriptor = open_file(paths[0], os.O_WRONLY | os.O_DIRECT)
    allocate_range(descriptor, 0, 0, 100)
    mtime_ns = paths[1].stat().st_mtime_ns
    assert write_asynchronously(descriptor, address=0, size=MIB) == -errno.EFAULT
    assert paths[1].stat().st_mtime_ns == mtime_ns
    os.ftruncate(descriptor, 100)
    assert paths[1].stat().st_mtime_ns > mtime_ns
    os.ftruncate(descriptor, 10)
    assert paths[1].stat().st_size == 10


@pytest.mark.parametrize("family", LOCK_FAMILIES)
@pytest.mark.parametrize("released_mode", ["none", "shared"])
@uses_shared_mappings
def test_next_lock_holder_sees_mapped_writes(paths, open_file, family, released_mode):
    os.truncate(paths[0], 3 * PAGE_SIZE)
    descriptors = [open_file(path, os.O_RDWR) for path in paths]
    with ExitStack() as stack:
        mappings = [stack.enter_context(mmap.mmap(open_file(path, os.O_RDWR), 0)) for path in paths]
        for number in range(1, 21):
            writer, reader = number % 2, 1 - number % 2
            content = bytes([number]) * 3 * PAGE_SIZE
            set_lock(descriptors[writer], family, "exclusive", 0, 0, blocking=True)
            mappings[writer][:] = content
            set_lock(descriptors[writer], family, released_mode, 0, 0)
            set_lock(descriptors[reader], family, "shared", 0, 0, blocking=True)
            assert set(mappings[reader][:]) == {number}
            assert os.pread(descriptors[reader], len(content), 0) == content
            for descriptor in descriptors:
                set_lock(descriptor, family, "none", 0, 0)


@pytest.mark.parametrize("family", ["ofd", "flock"])
def test_lock_outlasts_the_release_of_an_earlier_description(paths, open_file, family):
    """The kernel reuses the lock owner of a closed description, whose release saves the file."""
    writer, contender = (open_file(path, os.O_RDWR) for path in paths)
    for index in range(20):
        with open(paths[0]) as file:
            set_lock(file.fileno(), family, "shared", 0, 1, blocking=True)
            os.pwrite(writer, bytes(MIB * (index % 2)), 0)
        with open(paths[0]) as file:
            set_lock(file.fileno(), family, "shared", 1, 1, blocking=True)
            os.fsync(writer)
            time.sleep(0.02)  # For the release.
            with expect_errno(errno.EAGAIN):
                set_lock(contender, family, "exclusive", 1, 1)


@pytest.mark.parametrize("family, thread_count", [("fcntl", 2), ("ofd", 6)])
@uses_shared_mappings
def test_locked_records_in_one_mapped_page_lose_no_update(paths, open_file, family, thread_count):
    record_size, record_count, round_count = 7, 4, 60
    first_offset = PAGE_SIZE - 17
    os.truncate(paths[0], first_offset + record_count * record_size)

    def increment_records(thread_index, descriptor, mapping):
        for index in range(thread_index, thread_index + round_count):
            offset = first_offset + index % record_count * record_size
            set_lock(descriptor, family, "exclusive", offset, record_size, blocking=True)
            mapping[offset:offset + record_size] = bytes([mapping[offset] + 1]) * record_size
            set_lock(descriptor, family, "none", offset, record_size)

    descriptors = [open_file(paths[index % 2], os.O_RDWR) for index in range(thread_count)]
    with ExitStack() as stack, ThreadPoolExecutor(thread_count) as executor:
        mappings = [stack.enter_context(mmap.mmap(descriptor, 0)) for descriptor in descriptors]
        list(executor.map(increment_records, range(thread_count), descriptors, mappings))
    assert set(paths[0].read_bytes()[first_offset:]) == {thread_count * round_count // record_count}


@uses_shared_mappings
def test_store_under_a_lock_keeps_a_saved_write_to_the_rest_of_its_page(paths, open_file):
    paths[0].write_bytes(b"." * 12)
    descriptor = open_file(paths[0], os.O_RDWR)
    with mmap.mmap(descriptor, 0) as mapping:
        assert mapping[:] == b"." * 12
        set_lock(descriptor, "fcntl", "exclusive", 4, 4)
        mapping[:2] = b"ab"
        mapping[4:8] = b"lock"
        os.pwrite(open_file(paths[1], os.O_WRONLY | os.O_SYNC), b"sync", 8)
    assert paths[1].read_bytes() == b"ab..locksync"


@needs_root
@pytest.mark.parametrize("family", LOCK_FAMILIES)
def test_lost_write_does_not_fail_a_lock_that_releases_nothing(paths, open_file, family):
    user = USER + 1 + LOCK_FAMILIES.index(family)
    os.chown(paths[0], user, user)
    run_exnode("quota", "set", "--user", user, "--bytes", 1, cwd=paths[0].parent)
    descriptor = open_file(paths[0], os.O_RDWR)
    for mode in "exclusive", "none":
        set_lock(descriptor, family, mode, 0, 0)

    def loses_write():
        with suppress(OSError):
            os.write(descriptor, bytes(PAGE_SIZE))
            os.fsync(descriptor)
            return False
        return True

    wait_until(loses_write, 30, "the quota refuses a write")
    set_lock(descriptor, family, "shared", 0, 0)


@pytest.mark.parametrize("call", ["ftruncate", "truncate", "fallocate", "copy_file_range"])
def test_stat_during_own_resize_includes_a_change_by_another_mount(paths, open_file, call):
    source_path = paths[0].with_name("source")
    source_path.write_bytes(bytes(20))
    descriptor = open_file(paths[0], os.O_PATH if call == "truncate" else os.O_WRONLY | os.O_SYNC)
    resize_file = {
        "ftruncate": partial(os.ftruncate, descriptor, 20),
        "truncate": partial(os.truncate, paths[0], 20),
        "fallocate": partial(allocate_range, descriptor, 0, 0, 20),
        "copy_file_range": partial(os.copy_file_range, open_file(source_path, os.O_RDONLY),
                                   descriptor, 20, 0, 0)}[call]
    with ThreadPoolExecutor(1) as executor:
        for index in range(200):
            os.truncate(paths[0], 10)
            executor.submit(time.sleep, index % 20 / 10_000)
            resize = executor.submit(resize_file)
            os.truncate(paths[1], 30)
            assert os.stat(descriptor if index % 3 else paths[0]).st_size in (20, 30)
            resize.result()


def encode_user_acl(permissions):
    """Return an ACL that gives USER `permissions`, and whose mode does not depend on them."""
    return encode_acl_entries([(0x01, 7, -1), (0x02, permissions, USER), (0x04, 0, -1),
                               (0x10, 5, -1), (0x20, 5, -1)])


def is_readable_by_user(path):
    with act_as(USER):
        return os.access(path, os.R_OK, effective_ids=True)


@needs_root
def test_acl_that_changed_without_a_lease_takes_effect(cluster, open_file):
    """The kernel keeps an ACL, or its absence, when it reaches an inode through a new name."""
    first, second = cluster.mounts
    names = ["directory", "file", "listed", "open", "without_acl"]
    (first / "listing").mkdir()
    for name in names:
        (first / name).mkdir() if name == "directory" else (first / name).touch()
        (first / name).chmod(0o755)
        if name != "without_acl":
            os.setxattr(first / name, ACCESS_ACL, encode_user_acl(5))
        assert is_readable_by_user(second / name)
    descriptor = open_file(second / "open", os.O_RDONLY)
    assert os.getxattr(descriptor, ACCESS_ACL) == encode_user_acl(5)
    for process in cluster.list_processes(role="meta"):  # A new leader knows of no lease.
        cluster.kill_processes([process])
        for name in names:
            os.utime(first / name)
        cluster.start_processes([process])
    new_names = ["listing/listed" if name == "listed" else f"new_{name}" for name in names]
    for name, new_name in zip(names, new_names):
        os.setxattr(first / name, ACCESS_ACL, encode_user_acl(0))
        (first / name).rename(first / new_name)
    time.sleep(1.2)  # Until then the inodes are contended, and get no timeout.
    assert os.getxattr(descriptor, ACCESS_ACL) == encode_user_acl(0)
    assert os.listdir(second / "listing") == ["listed"]
    assert [name for name in new_names if is_readable_by_user(second / name)] == []


@pytest.mark.parametrize("fail_call", [
    lambda path, _: os.rmdir(path),
    lambda path, other_path: os.rename(other_path, path),
    lambda path, other_path: os.rename(path, other_path),
], ids=["rmdir", "rename_target", "rename_source"])
def test_failed_removal_keeps_the_paths_in_use_on_another_mount(directories, open_file, fail_call):
    # A parent for each call, since its entries get no timeout for 3 s after a revocation. Near the
    # root, a directory is on another shard than its parent, so that the call locks its entry.
    parents = [directories[0].with_name(f"{directories[0].name}-{index}") for index in range(3)]
    for parent in parents:
        for name in "used", "other":
            (parent / name / "child").mkdir(parents=True)
        path = directories[1].with_name(parent.name) / "used"
        descriptor = open_file(path, os.O_PATH)
        with expect_errno(errno.ENOTEMPTY):
            fail_call(parent / "used", parent / "other")
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(path)


@pytest.mark.parametrize("sync_flag", [0, os.RWF_SYNC])
def test_writes_with_rwf_append_from_two_mounts_lose_no_record(paths, open_file, sync_flag):
    records = [[b"%d %05d\n" % (mount, index) for index in range(200)] for mount in range(2)]

    def append_records(descriptor, own_records):
        for record in own_records:
            os.pwritev(descriptor, [record[:3], record[3:]], 0, os.RWF_APPEND | sync_flag)
        os.fsync(descriptor)

    with ThreadPoolExecutor(2) as executor:
        descriptors = [open_file(path, os.O_WRONLY) for path in paths]
        list(executor.map(append_records, descriptors, records))
    assert sorted(paths[0].read_bytes().splitlines(keepends=True)) == records[0] + records[1]


@pytest.mark.parametrize("offset, length", [(0, 3), (4, 10), (20, 3), (2, 3 * MIB)])
def test_write_with_rwf_noappend_uses_its_offset(paths, open_file, offset, length):
    descriptor = open_file(paths[0], os.O_WRONLY | os.O_APPEND)
    content = b"01234567"
    paths[1].write_bytes(content)
    try:
        assert os.pwritev(descriptor, [b"x" * length], offset, RWF_NOAPPEND) == length
    except OSError as error:
        if error.errno == errno.EOPNOTSUPP:
            pytest.skip("RWF_NOAPPEND needs Linux 6.9")
        raise
    os.write(descriptor, b"end")
    os.fsync(descriptor)
    expected = content[:offset].ljust(offset, b"\0") + b"x" * length + content[offset + length:]
    assert paths[1].read_bytes() == expected + b"end"


@pytest.mark.skipif(os.geteuid() != 0, reason="other users need a mounted fusectl")
@pytest.mark.parametrize("exit_signal", [signal.SIGKILL, signal.SIGTERM], ids=["kill", "stop"])
def test_dead_mount_serves_no_page_and_no_end_of_file(cluster, open_file, exit_signal):
    paths = [mount / "file" for mount in cluster.mounts]
    size = 2 * PAGE_SIZE
    paths[0].write_bytes(b"o" * size)
    descriptor = open_file(paths[1], os.O_RDWR | os.O_DIRECT)
    buffered_descriptor = open_file(paths[1], os.O_RDONLY)
    target = open_file(paths[1].with_name("copy"), os.O_WRONLY | os.O_CREAT)
    process = cluster.list_processes(role="mount")[1]
    mapping = Mapping(descriptor, size, writable=True)
    try:
        assert mapping.read_range(0, size) == b"o" * size
        if HAS_SHARED_MAPPINGS:
            mapping.write_range(b"dirty", 0)
        os.kill(process["pid"], exit_signal)
        wait_until(lambda: cluster.list_processes(name=process["name"], running=False), 30,
                   "the mount has exited")
        paths[0].write_bytes(b"n" * 2 * size)
        assert [mapping.read_range(offset, 1) for offset in (0, PAGE_SIZE)] == [b"", b""]
        for read, source, offset in product([read_asynchronously, read_with_sendfile],
                                            [descriptor, buffered_descriptor], [0, size]):
            with pytest.raises(OSError):
                read(source, PAGE_SIZE, offset)
        with pytest.raises(OSError):
            os.copy_file_range(descriptor, target, PAGE_SIZE, size, 0)
    finally:
        mapping.unmap_pages()
