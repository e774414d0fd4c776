"""POSIX semantics on one mount."""

import ctypes
import errno
import fcntl
import mmap
import os
import socket
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import get_exnode, wait_until
from support import MIB, act_as, expect_errno, generate_bytes, needs_root, uses_shared_mappings
from system_calls import (FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, RENAME_EXCHANGE,
                          RENAME_NOREPLACE, allocate_range, encode_acl_entries, rename_with_flags,
                          request_lock, write_asynchronously)

USER, OTHER_USER = 4001, 4002
POLICY_XATTR = "user.exnode.policy"


@pytest.fixture
def directory(directories):
    return directories[0]


def encode_acl(named_user, permissions):
    """Return an ACL that gives the owner everything and `named_user` the `permissions` bits."""
    entries = [(0x01, 7, -1), (0x02, permissions, named_user), (0x04, 0, -1),
               (0x10, permissions, -1), (0x20, 0, -1)]
    return encode_acl_entries(entries)


def test_overwrite_truncate_and_extend(directory):
    expected = bytearray(generate_bytes(3 * MIB + 17, 1))
    with open(directory / "file", "w+b", buffering=0) as file:
        file.write(expected)
        os.pwrite(file.fileno(), b"patch", MIB - 2)
        expected[MIB - 2:MIB + 3] = b"patch"
        file.truncate(2 * MIB + 1)
        file.truncate(4 * MIB)
        expected[2 * MIB + 1:] = bytes(2 * MIB - 1)
        assert os.pread(file.fileno(), 5 * MIB, 0) == expected
    assert (directory / "file").read_bytes() == expected
    (directory / "file").write_bytes(b"short")
    assert (directory / "file").read_bytes() == b"short"


def test_errors_have_linux_errno_values(directory):
    (directory / "full").mkdir()
    (directory / "full" / "file").touch()
    (directory / "empty").mkdir()
    with expect_errno(errno.ENOTEMPTY):
        (directory / "full").rmdir()
    with expect_errno(errno.ENOTEMPTY):
        (directory / "empty").rename(directory / "full")
    with expect_errno(errno.EEXIST):
        (directory / "full" / "file").touch(exist_ok=False)
    with expect_errno(errno.ENAMETOOLONG):
        (directory / ("x" * 256)).touch()
    with expect_errno(errno.EINVAL):
        (directory / "full").rename(directory / "full" / "inside")


def test_names_are_arbitrary_bytes(directory):
    names = {b"line\nbreak", b"\xff\xfe", b" ", b"x" * 255}
    for name in names:
        with open(os.path.join(bytes(directory), name), "wb") as file:
            file.write(name)
    assert set(os.listdir(bytes(directory))) == names


def test_link_counts_follow_entries_on_any_shard(directory):
    subdirectories = [directory / f"sub{index}" for index in range(8)]
    (directory / "file").write_bytes(b"shared")
    for count, subdirectory in enumerate(subdirectories, 1):
        subdirectory.mkdir()
        os.link(directory / "file", subdirectory / "link")
        assert directory.stat().st_nlink == 2 + count
        assert (directory / "file").stat().st_nlink == 1 + count
    (directory / "file").unlink()
    subdirectories[0].rename(subdirectories[1] / "moved")
    assert subdirectories[1].stat().st_nlink == 3
    assert (subdirectories[1] / "moved" / "link").read_bytes() == b"shared"
    assert (subdirectories[2] / "link").stat().st_nlink == 8


def test_rename_flags(directory):
    first, second = directory / "first", directory / "second"
    first.write_bytes(b"1")
    second.write_bytes(b"2")
    with expect_errno(errno.EEXIST):
        rename_with_flags(first, second, RENAME_NOREPLACE)
    rename_with_flags(first, second, RENAME_EXCHANGE)
    assert (first.read_bytes(), second.read_bytes()) == (b"2", b"1")


def test_special_files(directory):
    os.mkfifo(directory / "fifo")
    (directory / "link").symlink_to("../target")
    with socket.socket(socket.AF_UNIX) as server:
        server.bind(str(directory / "socket"))
    assert stat.S_ISFIFO((directory / "fifo").stat().st_mode)
    assert stat.S_ISSOCK((directory / "socket").stat().st_mode)
    assert os.readlink(directory / "link") == "../target"


def test_explicit_times_survive_unsaved_writes(directory):
    times_ns = (-1_500_000_001, 1_234_567_890_123_456_789)
    with open(directory / "file", "wb", buffering=0) as file:
        file.write(b"unsaved")
        os.utime(file.fileno(), ns=times_ns)
    status = (directory / "file").stat()
    assert (status.st_atime_ns, status.st_mtime_ns) == times_ns


def test_only_the_first_read_after_a_write_updates_atime(directory):
    path = directory / "file"
    path.write_bytes(b"data")
    written = path.stat()
    path.read_bytes()
    first_read = path.stat()
    path.read_bytes()
    assert first_read.st_atime_ns > written.st_mtime_ns
    assert first_read.st_ctime_ns == written.st_ctime_ns
    assert path.stat().st_atime_ns == first_read.st_atime_ns


def test_listing_returns_each_stable_name_once_during_changes(directory):
    stable_names = [f"stable{index}" for index in range(1500)]
    for name in stable_names:
        os.mknod(directory / name)
    listed_names = []
    for index, entry in enumerate(os.scandir(directory)):
        listed_names.append(entry.name)
        if index % 10 == 0:
            os.unlink(entry.path)
            os.mknod(directory / f"new{index}")
    assert sorted(name for name in listed_names if name.startswith("stable")) == \
        sorted(stable_names)


def test_sparse_file(directory):
    offset = 1 << 50
    with open(directory / "file", "w+b", buffering=0) as file:
        descriptor = file.fileno()
        os.pwrite(descriptor, b"x" * 3 * 4096, offset)
        allocate_range(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset + 4096, 4096)
        assert os.lseek(descriptor, 0, os.SEEK_DATA) == offset
        assert os.lseek(descriptor, offset, os.SEEK_HOLE) == offset + 4096
        with expect_errno(errno.ENXIO):
            os.lseek(descriptor, offset + 3 * 4096, os.SEEK_DATA)
        assert os.pread(descriptor, 3, offset + 4095) == b"x\0\0"
        assert os.fstat(descriptor).st_blocks == 16
        os.posix_fallocate(descriptor, offset, MIB)
        assert os.fstat(descriptor).st_size == offset + MIB


def test_copy_file_range(directory):
    data = generate_bytes(5 * MIB + 3, 2)
    (directory / "source").write_bytes(data)
    with open(directory / "source", "rb") as source, open(directory / "target", "wb") as target:
        assert os.copy_file_range(source.fileno(), target.fileno(), 9 * MIB, 1, 2) == len(data) - 1
    assert (directory / "target").read_bytes() == b"\0\0" + data[1:]


@uses_shared_mappings
def test_mapping_and_write_only_handle_see_each_other(directory):
    path = directory / "file"
    path.write_bytes(bytes(8192))
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:6] = b"mapped"
        descriptor = os.open(path, os.O_WRONLY)
        os.pwrite(descriptor, b"direct", 100)
        assert mapping[100:106] == b"direct"
        os.close(descriptor)
    assert path.read_bytes()[:106] == b"mapped" + bytes(94) + b"direct"


def test_direct_io(directory):
    descriptor = os.open(directory / "file", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    with mmap.mmap(-1, MIB) as written, mmap.mmap(-1, MIB) as read:
        written[:] = generate_bytes(MIB, 3)
        assert os.pwritev(descriptor, [written], 4096) == MIB
        assert os.preadv(descriptor, [read], 4096) == MIB
        assert read[:] == written[:]
    os.close(descriptor)


def test_program_runs_from_the_mount(directory):
    subprocess.run(["cp", "/bin/echo", directory], check=True)
    assert subprocess.check_output([directory / "echo", "output"]) == b"output\n"


def test_removed_directory_and_fifo_stay_usable_while_open(directory):
    (directory / "sub").mkdir()
    os.mkfifo(directory / "fifo")
    descriptors = [os.open(directory / "sub", os.O_RDONLY), os.open(directory / "fifo", os.O_RDWR)]
    (directory / "sub").rmdir()
    (directory / "fifo").unlink()
    time.sleep(1.5)  # The shard deletes both inodes meanwhile.
    for descriptor in descriptors:
        assert os.fstat(descriptor).st_nlink == 0
        os.close(descriptor)


def test_extended_attributes(directory):
    path = directory / "file"
    path.touch()
    os.setxattr(path, "user.key", b"\0value")
    with expect_errno(errno.EEXIST):
        os.setxattr(path, "user.key", b"other", os.XATTR_CREATE)
    assert (os.listxattr(path), os.getxattr(path, "user.key")) == (["user.key"], b"\0value")
    os.removexattr(path, "user.key")
    with expect_errno(errno.ENODATA):
        os.getxattr(path, "user.key")
    with expect_errno(errno.EOPNOTSUPP):
        os.setxattr(path, "unknown.key", b"")


def test_policy_attribute_is_inherited_and_not_listed(directory):
    assert os.getxattr(directory, POLICY_XATTR) == b"mirror"
    os.setxattr(directory, POLICY_XATTR, b"capacity")
    (directory / "file").write_bytes(b"data")
    assert os.getxattr(directory / "file", POLICY_XATTR) == b"capacity"
    assert get_exnode(directory / "file")["policy"] == "capacity"
    assert os.listxattr(directory / "file") == []
    with expect_errno(errno.EINVAL):
        os.setxattr(directory, POLICY_XATTR, b"unknown")


def test_statfs(directory):
    usage = wait_until(lambda: (usage := os.statvfs(directory)).f_blocks and usage, 10,
                       "depots have reported their capacity")
    assert 0 < usage.f_bavail <= usage.f_blocks
    assert usage.f_namemax == 255
    assert usage.f_flag & os.ST_NOSUID and usage.f_flag & os.ST_NODEV


def test_closing_a_description_releases_its_ofd_lock(directory):
    for _ in range(20):
        with open(directory / "file", "wb") as second:
            with open(directory / "file", "rb") as first:
                request_lock(first, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, 0, 0)
                os.write(second.fileno(), b"unsaved bytes delay the release")
                with expect_errno(errno.EAGAIN):
                    request_lock(second, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 0, 0)
            request_lock(second, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 0, 0)


@needs_root
def test_only_the_owner_sets_the_policy(directory):
    path = directory / "file"
    path.touch()
    path.chmod(0o666)
    os.chown(path, USER, USER)
    with act_as(OTHER_USER), expect_errno(errno.EPERM):
        os.setxattr(path, POLICY_XATTR, b"archive")
    with act_as(USER):
        os.setxattr(path, POLICY_XATTR, b"archive")
    assert os.getxattr(path, POLICY_XATTR) == b"archive"


@needs_root
@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_APPEND,
                                   os.O_WRONLY | os.O_TRUNC])
def test_write_clears_setuid_and_setgid(directory, flags):
    path = directory / "file"
    path.write_bytes(b"old")
    path.chmod(0o6777)
    with act_as(USER):
        descriptor = os.open(path, flags)
        os.write(descriptor, b"new")
        assert stat.S_IMODE(os.fstat(descriptor).st_mode) == 0o777
        os.close(descriptor)


@needs_root
def test_sticky_and_setgid_directory(directory):
    os.chown(directory, 0, OTHER_USER)
    directory.chmod(0o3777)
    with act_as(USER):
        (directory / "sub").mkdir()
    status = (directory / "sub").stat()
    assert (status.st_uid, status.st_gid) == (USER, OTHER_USER)
    assert status.st_mode & stat.S_ISGID
    with act_as(OTHER_USER), expect_errno(errno.EPERM):
        (directory / "sub").rmdir()


@needs_root
def test_default_acl_grants_access_until_chmod_masks_it(directory):
    os.setxattr(directory, "system.posix_acl_default", encode_acl(USER, 4))
    path = directory / "file"
    path.write_bytes(b"data")
    assert stat.S_IMODE(path.stat().st_mode) == 0o640
    with act_as(USER):
        assert path.read_bytes() == b"data"
    with act_as(OTHER_USER), expect_errno(errno.EACCES):
        path.read_bytes()
    path.chmod(0o600)
    with act_as(USER), expect_errno(errno.EACCES):
        path.read_bytes()


def test_background_validation_never_restores_a_truncated_size(directory):
    def truncate_repeatedly(index):
        with open(directory / f"file{index}", "w+b", buffering=0) as file:
            for size in range(1000, 1200):
                os.pwrite(file.fileno(), b"fills a page", 200_000)
                os.fsync(file.fileno())
                file.truncate(size)
                assert file.seek(0, os.SEEK_END) == size

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(truncate_repeatedly, range(16)))


@pytest.mark.skipif(os.geteuid() != 0, reason="acting as another user needs root")
def test_write_from_a_user_namespace_clears_the_setuid_bit(directories):
    path = directories[0] / "program"
    path.write_bytes(b"original")
    path.chmod(0o4777)
    options = {"user": 4321, "group": 4321, "cwd": directories[0], "timeout": 30}
    if subprocess.run(["unshare", "--map-root-user", "true"], **options).returncode != 0:
        pytest.skip("this kernel denies user namespaces to unprivileged users")
    subprocess.run(["unshare", "--map-root-user", "sh", "-c", "echo more >> program"], check=True,
                   **options)
    assert (directories[1] / "program").stat().st_mode & 0o7777 == 0o777


def test_large_asynchronous_append_keeps_its_order(directory):
    """The kernel sends the requests of an asynchronous write, one for each MiB, all at once."""
    content = generate_bytes(16 * MIB, 1)
    descriptor = os.open(directory / "file", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DIRECT)
    address = ctypes.cast(content, ctypes.c_void_p).value
    for _ in range(3):
        assert write_asynchronously(descriptor, address, len(content)) == len(content)
    os.close(descriptor)
    assert (directory / "file").read_bytes() == 3 * content
