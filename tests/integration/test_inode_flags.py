"""`chattr +i` and `chattr +a` protect a file on every mount, and do not stop its migration."""

import errno
import os
import subprocess

import pytest
from fault_support import keep_killed, list_fragments, save_file
from support import MIB, expect_errno, generate_bytes, get_codings, needs_root, needs_write_back

from harness.cluster import migrate_paths, wait_until

pytestmark = needs_root


def change_flags(flags, path, **options):
    return subprocess.run(["chattr", flags, path], capture_output=True, text=True, timeout=60,
                          **{"check": True, **options})


def get_flags(path):
    return subprocess.check_output(["lsattr", "-d", path], text=True).split()[0].replace("-", "")


def expect_protection(path):
    other = path.with_name("other")
    other.touch()
    for change in (path.unlink, lambda: path.rename(other), lambda: other.replace(path),
                   lambda: path.write_bytes(b""), lambda: os.truncate(path, 0),
                   lambda: open(path, "r+b"), lambda: path.chmod(0o600),
                   lambda: os.chown(path, 1, 1), lambda: os.utime(path, (1, 1)),
                   lambda: os.link(path, path.with_name("link")),
                   lambda: os.setxattr(path, "user.name", b"value")):
        with expect_errno(errno.EPERM):
            change()


@pytest.mark.parametrize("flag", "ia")
def test_flag_protects_a_file_on_every_mount_until_it_is_cleared(directories, flag):
    paths = [directory / "file" for directory in directories]
    save_file(paths[0], b"first")
    assert get_flags(paths[1]) == ""
    change_flags(f"+{flag}", paths[0])
    for path in paths:
        assert get_flags(path) == flag
        expect_protection(path)
        if flag == "a":
            with open(path, "ab") as file:
                file.write(b"+")
        else:
            with expect_errno(errno.EPERM):
                open(path, "ab")
    assert paths[0].read_bytes() == (b"first++" if flag == "a" else b"first")
    change_flags(f"-{flag}", paths[1])
    paths[0].unlink()


@needs_write_back
@pytest.mark.parametrize("flag", "ia")
def test_earlier_handle_saves_only_its_earlier_writes(directories, flag):
    descriptor = os.open(directories[0] / "file", os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"before")
    change_flags(f"+{flag}", directories[0] / "file")
    with expect_errno(errno.EPERM):
        os.ftruncate(descriptor, 0)
    with expect_errno(errno.EPERM):
        try:
            os.pwrite(descriptor, b"after", 0)
        finally:
            os.close(descriptor)
    assert (directories[1] / "file").read_bytes() == b"before"


def test_immutable_file_cannot_be_moved_between_other_shards(directories):
    paths = [directories[0] / str(index) / "file" for index in range(6)]
    for path in paths:
        path.parent.mkdir()
    paths[0].touch()
    for source, target in zip(paths, paths[1:]):
        change_flags("+i", source)
        with expect_errno(errno.EPERM):
            source.rename(target)
        change_flags("-i", source)
        source.rename(target)


def test_directory_flags(directories):
    change_flags("+a", directories[0])
    (directories[1] / "file").touch()
    with expect_errno(errno.EPERM):
        (directories[1] / "file").unlink()
    change_flags("=i", directories[0])
    with expect_errno(errno.EPERM):
        (directories[1] / "directory").mkdir()
    (directories[1] / "file").write_text("The files in it stay writable.")


def test_owner_and_unknown_flags_are_refused(directories):
    path = directories[0] / "file"
    path.touch()
    os.chown(path, 5001, 5001)
    assert "not permitted" in change_flags("+i", path, check=False, user=5001).stderr
    assert "not supported" in change_flags("+id", path, check=False).stderr
    assert get_flags(path) == ""


def test_immutable_file_migrates_and_is_repaired_through_a_failover(cluster):
    path = cluster.mounts[0] / "file"
    save_file(path, data := generate_bytes(4 * MIB, 1))
    change_flags("+i", path)
    migrate_paths("capacity", path)
    assert get_codings(path) == {(6, 3)}
    lost_depot = list_fragments(path)[0]["depot"]
    with keep_killed(cluster, [cluster.find_leader(0), cluster.get_processes()[lost_depot]]):
        expect_protection(path)
        wait_until(lambda: lost_depot not in {row["depot"] for row in list_fragments(path)}, 60,
                   "the fragment is rebuilt")
    assert (cluster.mounts[1] / "file").read_bytes() == data
