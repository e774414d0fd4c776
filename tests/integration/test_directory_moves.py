"""Directories that another mount moves or removes while the kernel holds them."""

import errno
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support import expect_errno, repeat_calls
from system_calls import RENAME_EXCHANGE, call_libc, rename_with_flags


def test_directory_moved_by_another_mount_can_be_moved_back(directories):
    (directories[0] / "first" / "moved").mkdir(parents=True)
    (directories[0] / "second").mkdir()
    for _ in range(3):
        time.sleep(0.3)  # The kernel keeps an entry whose timeout has passed.
        os.rename(directories[1] / "first" / "moved", directories[1] / "second" / "moved")
        os.rename(directories[0] / "second" / "moved", directories[0] / "first" / "moved")
    assert os.listdir(directories[1] / "first") == ["moved"]


@pytest.mark.parametrize("flags", [0, RENAME_EXCHANGE])
@pytest.mark.parametrize("is_relative", [False, True])
def test_moved_directory_with_an_open_file_can_be_moved_back(directories, flags, is_relative):
    names = ["first/moved", "second/moved"]
    (directories[0] / names[0]).mkdir(parents=True)
    (directories[0] / (names[1] if flags else "second")).mkdir(parents=True)
    parents = [os.open(directories[0] / name, os.O_RDONLY) for name in ("second", "first")]
    with open(directories[0] / names[0] / "file", "wb"):
        for _ in range(10):
            rename_with_flags(*(directories[1] / name for name in names), flags)
            if is_relative:
                call_libc("renameat2", parents[0], b"moved", parents[1], b"moved", flags)
            else:
                rename_with_flags(*(directories[0] / name for name in names[::-1]), flags)
    for descriptor in parents:
        os.close(descriptor)
    assert os.listdir(directories[1] / names[0]) == ["file"]


def swap_names(paths):
    os.rename(*paths)
    os.rename(*paths[::-1])


@pytest.mark.parametrize("rename_thread_count", [1, 3])
def test_moved_directory_is_usable_during_unrelated_renames(directories, rename_thread_count):
    """The kernel cannot move a dentry to another parent while any rename crosses directories."""
    changer, observer = directories
    for name in "x", "y", "first/moved/sub", "second":
        (observer / name).mkdir(parents=True)
    renames = []
    for name in map(str, range(rename_thread_count)):
        (observer / "x" / name).touch()
        renames.append(partial(swap_names, [observer / "x" / name, observer / "y" / name]))
    names = ["first/moved", "second/moved"]
    with open(observer / "first/moved/sub/file", "wb"), repeat_calls(renames), \
            ThreadPoolExecutor(2) as executor:
        inode_number = (observer / names[0]).stat().st_ino
        for _ in range(20):
            os.rename(changer / names[0], changer / names[1])
            names.reverse()
            listings = executor.map(os.listdir, [observer / names[0] / "sub"] * 2)
            assert list(listings) == [["file"]] * 2
            assert (observer / names[0]).stat().st_ino == inode_number


def test_new_name_of_a_moved_directory_exists_for_mkdir_during_renames(directories):
    """Unlike other calls, mkdir is not repeated after a failed lookup of its last name."""
    changer, observer = directories
    for name in "x/item", "y", "first", "second":
        (observer / name).mkdir(parents=True)
    with repeat_calls([partial(swap_names, [observer / "x/item", observer / "y/item"])]), \
            ExitStack() as stack:
        for name in map(str, range(5)):
            (observer / "first" / name).mkdir()
            stack.enter_context(open(observer / "first" / name / "file", "wb"))
            os.rename(changer / "first" / name, changer / "second" / name)
            # A new thread has no earlier move, after which the mount would avoid another.
            with ThreadPoolExecutor(1) as executor, expect_errno(errno.EEXIST):
                executor.submit(os.mkdir, observer / "second" / name).result()


def test_directory_can_replace_another_after_both_were_moved(directories):
    changer, observer = directories
    for name in "first/source/sub", "second/target", "third", "fourth":
        (observer / name).mkdir(parents=True)
    descriptors = [os.open(observer / name, os.O_RDONLY)
                   for name in ("first/source", "second/target")]
    os.rename(changer / "first/source", changer / "third/source")
    os.rename(changer / "second/target", changer / "fourth/target")
    os.rename(observer / "third/source", observer / "fourth/target")
    for descriptor in descriptors:
        os.close(descriptor)
    assert os.listdir(changer / "fourth/target") == ["sub"]


def test_former_parent_and_its_descriptor_agree_after_it_became_a_subdirectory(directories):
    """The kernel refuses to move a dentry below itself, so the directory gets a second node."""
    changer, observer = directories
    (observer / "outer/inner").mkdir(parents=True)
    old, inner = (os.open(observer / name, os.O_RDONLY) for name in ("outer", "outer/inner"))
    os.rename(changer / "outer/inner", changer / "inner")
    os.rename(changer / "outer", changer / "inner/outer")
    new = os.open("outer", os.O_RDONLY, dir_fd=inner)
    descriptors = [old, new, os.open(changer / "inner/outer", os.O_RDONLY)]
    for number, descriptor in enumerate(descriptors):
        name = f"name{number}"
        assert not any(os.access(name, os.F_OK, dir_fd=other) for other in descriptors)
        os.mkdir(name, dir_fd=descriptor)
        assert all(os.access(name, os.F_OK, dir_fd=other) for other in descriptors)
        os.rmdir(name, dir_fd=descriptor)
        assert not any(os.access(name, os.F_OK, dir_fd=other) for other in descriptors)
        os.chmod(descriptor, 0o700 + number)
        assert {os.stat(other).st_mode & 0o777 for other in descriptors} == {0o700 + number}
    for descriptor in descriptors + [inner]:
        os.close(descriptor)


def test_working_directory_follows_a_move_by_another_mount(directories):
    changer, observer = directories
    for name in "first/moved", "second":
        (observer / name).mkdir(parents=True)
    script = """if True:
        import os, sys
        os.chdir(sys.argv[1] + "/first/moved")
        os.rename(sys.argv[2] + "/first/moved", sys.argv[2] + "/second/moved")
        os.listdir(sys.argv[1] + "/second/moved")
        print(os.getcwd(), end="")"""
    output = subprocess.check_output([sys.executable, "-c", script, observer, changer], timeout=30)
    assert output.decode() == str(observer / "second/moved")


def test_rmdir_that_overlaps_an_exchange_leaves_the_other_directory_usable(cluster):
    """The kernel marks the directory that it has looked up as dead, whichever the shard removes."""
    changer, observer = cluster.mounts
    mount_pid = cluster.list_processes(role="mount")[1]["pid"]
    for name in "second", "first/sub":
        (observer / name).mkdir(parents=True)
    descriptor = os.open(observer / "first", os.O_RDONLY)  # Keeps the kernel from evicting it.
    with ThreadPoolExecutor(1) as executor:
        os.kill(mount_pid, signal.SIGSTOP)
        try:
            wait_until(lambda: "\nState:\tT" in Path(f"/proc/{mount_pid}/status").read_text(), 30,
                       "the asynchronous SIGSTOP has taken effect", interval=0.001)
            removal = executor.submit(os.rmdir, observer / "first")  # Uses the cached entry.
            rename_with_flags(changer / "first", changer / "second", RENAME_EXCHANGE)
        finally:
            os.kill(mount_pid, signal.SIGCONT)
        removal.result()
    assert os.listdir(observer / "second") == ["sub"]
    os.close(descriptor)


def test_directory_and_fifo_removed_by_another_mount_keep_their_status(directories):
    (directories[0] / "sub").mkdir()
    os.mkfifo(directories[0] / "fifo")
    descriptors = [os.open(directories[1] / "sub", os.O_RDONLY),
                   os.open(directories[1] / "fifo", os.O_RDWR)]
    expected_modes = [os.fstat(descriptor).st_mode for descriptor in descriptors]
    (directories[0] / "sub").rmdir()
    (directories[0] / "fifo").unlink()
    time.sleep(1)  # Longer than their deletion takes.
    for descriptor, mode in zip(descriptors, expected_modes):
        status = os.fstat(descriptor)
        assert (status.st_mode, status.st_nlink) == (mode, 0)
        os.close(descriptor)


def test_directory_removed_by_another_mount_is_empty_and_takes_no_entry(directories):
    (directories[0] / "sub").mkdir()
    (directories[0] / "other").mkdir()
    descriptor = os.open(directories[1] / "sub", os.O_RDONLY)
    (directories[0] / "sub").rmdir()
    time.sleep(1)  # Longer than its deletion takes.
    assert os.listdir(descriptor) == []
    for function in os.stat, os.mkdir, partial(os.open, flags=os.O_CREAT):
        with expect_errno(errno.ENOENT):
            function("name", dir_fd=descriptor)
    with expect_errno(errno.ENOENT):
        os.rename(directories[1] / "other", "name", dst_dir_fd=descriptor)
    os.close(descriptor)
