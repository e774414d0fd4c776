"""What unprivileged users may do to their own files, and not to other users'."""

import errno
import json
import os
import shutil
import stat
import subprocess
import tempfile

import pytest

from harness.cluster import BIN_DIRECTORY, get_exnode, migrate_paths, run_exnode
from support import (CODINGS, act_as, expect_errno, generate_bytes, get_codings, needs_root,
                     start_python)
from system_calls import allocate_range, encode_acl_entries

USER, OTHER_USER = 4001, 4002

pytestmark = needs_root


@pytest.fixture(scope="module")
def run_as_user():
    """Return a function that runs exnode as USER, who may be unable to reach the build tree."""
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)
        program = shutil.copy(BIN_DIRECTORY / "exnode", directory)
        yield lambda *arguments: subprocess.run(
            [program, *map(str, arguments)], user=USER, group=USER, extra_groups=[], cwd="/",
            capture_output=True, text=True, timeout=120)


@pytest.fixture
def home(directories):
    """A directory of USER with one file of each user, which anyone may read and write."""
    os.chown(directories[0], USER, USER)
    for name, user in ("own", USER), ("foreign", OTHER_USER):
        path = directories[0] / name
        path.write_bytes(generate_bytes(100_000, user))
        path.chmod(0o666)
        os.chown(path, user, user)
    return directories[1]


def test_user_manages_an_own_file(home, run_as_user):
    assert run_as_user("policy", "set", home / "own", "capacity").returncode == 0
    assert json.loads(run_as_user("show", home / "own", "--json").stdout)["policy"] == "capacity"
    assert run_as_user("migrate", home / "own", "--policy", "archive", "--wait").returncode == 0
    assert get_codings(home / "own") == {CODINGS["archive"]}


def test_user_cannot_manage_a_foreign_file(home, run_as_user):
    path = home / "foreign"
    for command in (["policy", "set", path, "archive"], ["fsck", home],
                    ["migrate", path, "--policy", "archive", "--wait"]):
        result = run_as_user(*command)
        assert result.returncode == 1 and result.stderr, command
    assert get_exnode(path)["policy"] == "mirror"


def test_whoever_may_read_a_file_may_show_and_prefetch_it(home, run_as_user):
    path = home / "foreign"
    migrate_paths("capacity", path)
    path.chmod(0o600)
    for command in "show", "prefetch":
        result = run_as_user(command, path)
        assert result.returncode == 1 and "denied" in result.stderr.lower(), command
    assert get_exnode(path)["cached_copy"] is None
    path.chmod(0o604)
    assert run_as_user("prefetch", path, "--wait").returncode == 0
    assert json.loads(run_as_user("show", path, "--json").stdout)["cached_copy"]["complete"]
    assert run_as_user("evict", path).returncode == 0
    assert get_exnode(path)["cached_copy"] is None


def test_user_cannot_evict_a_copy_that_another_user_keeps(home, run_as_user):
    path = home / "foreign"
    migrate_paths("capacity", path)
    run_exnode("prefetch", path, "--for", "2h", "--wait")
    assert run_as_user("prefetch", path, "--for", "1s", "--wait").returncode == 0
    result = run_as_user("evict", path)
    assert result.returncode == 1 and "permission denied" in result.stderr
    assert get_exnode(path)["cached_copy"]["expires_in_seconds"] > 3600


def test_recursive_migration_skips_foreign_files(home, run_as_user):
    result = run_as_user("migrate", home, "--policy", "archive", "--recursive", "--wait", "--json")
    assert (result.returncode, json.loads(result.stdout)["skipped_files"]) == (1, 1)
    assert [get_exnode(home / name)["policy"] for name in ("own", "foreign")] == \
        ["archive", "mirror"]
    result = run_as_user("job", "watch", *json.loads(result.stdout)["jobs"], "--mount", home)
    assert result.returncode == 1 and "skipped 1 files" in result.stdout


with_owner_change = pytest.mark.parametrize("change", [
    lambda file: os.chmod(file, 0o4777),
    lambda file: os.chown(file, -1, USER),
    lambda file: os.utime(file, ns=(1, 1)),
    lambda file: os.setxattr(file, "system.posix_acl_access",
                             encode_acl_entries([(0x01, 7, -1), (0x04, 7, -1), (0x20, 7, -1)])),
], ids=["chmod", "chown", "utime", "acl"])


@with_owner_change
def test_former_owner_loses_control_of_an_open_file(directories, home, change):
    with open(home / "own", "rb") as file:
        os.chown(directories[0] / "own", OTHER_USER, OTHER_USER)
        with act_as(USER), expect_errno(errno.EPERM):
            change(file.fileno())


@with_owner_change
@pytest.mark.parametrize("name, flags", [("foreign", os.O_RDONLY), ("foreign", os.O_WRONLY),
                                         (".", os.O_RDONLY), ("foreign", None)])
def test_new_owner_gains_control_at_once(directories, home, name, flags, change):
    """`flags` None stands for access by path."""
    target = home / name if flags is None else os.open(home / name, flags)
    for _ in range(5):
        os.chown(directories[0] / name, OTHER_USER, OTHER_USER)
        assert os.stat(target).st_uid == OTHER_USER
        os.chown(directories[0] / name, USER, USER)
        with act_as(USER):
            change(target)
    assert (directories[0] / name).stat().st_uid == USER
    if flags is not None:
        os.close(target)


def test_writer_of_a_shared_log_sees_each_new_owner_and_setuid_bit(directories, home):
    """Another mount's writes leave this one with a lease on the permissions only."""
    with open(home / "own", "ab", buffering=0) as file, \
            open(directories[0] / "own", "ab", buffering=0) as other_file:
        for user in [OTHER_USER, USER] * 15:
            for writer in other_file, file, other_file:
                writer.write(b"line")
                os.fsync(writer.fileno())
            os.chown(other_file.fileno(), user, user)
            with act_as(user):
                os.chmod(file.fileno(), 0o666)
            os.chmod(other_file.fileno(), 0o4777)
            with act_as(user):
                file.write(b"line")
            assert stat.S_IMODE(os.fstat(other_file.fileno()).st_mode) == 0o777


def test_write_clears_each_setuid_bit_of_a_contended_file(directories, home):
    with open(home / "foreign", "wb", buffering=0) as file:
        for _ in range(50):
            (directories[0] / "foreign").chmod(0o4777)
            with act_as(USER):
                file.write(b"new")
            assert stat.S_IMODE((directories[0] / "foreign").stat().st_mode) == 0o777


@pytest.mark.parametrize("group, expected_mode", [(USER, 0o2666), (OTHER_USER, 0o666)])
def test_write_keeps_a_setgid_bit_without_execute_only_for_the_group(home, group, expected_mode):
    os.chown(home / "foreign", OTHER_USER, group)
    (home / "foreign").chmod(0o2666)
    with act_as(USER), open(home / "foreign", "ab") as file:
        file.write(b"new")
    assert stat.S_IMODE((home / "foreign").stat().st_mode) == expected_mode


@pytest.mark.parametrize("acl_bits", [4, 6])
def test_create_that_loses_a_race_checks_the_permissions_of_the_winner(directories, home, acl_bits):
    """Root keeps creating and removing a file, which its ACL lets USER write or only read."""
    acl = [(0x01, 6, -1), (0x02, acl_bits, USER), (0x04, 0, -1), (0x10, 6, -1), (0x20, 0, -1)]
    os.setxattr(home, "system.posix_acl_default", encode_acl_entries(acl))
    script = """if True:
        import pathlib, sys
        print()
        while True:
            pathlib.Path(sys.argv[1]).touch()
            pathlib.Path(sys.argv[1]).unlink()"""
    with start_python(script, directories[0] / "file") as creator, act_as(USER):
        try:
            for _ in range(1000):
                try:
                    with open(home / "file", "wb") as file:
                        assert acl_bits == 6 or os.fstat(file.fileno()).st_uid == USER
                except PermissionError:
                    assert acl_bits == 4
            assert creator.poll() is None
        finally:
            creator.kill()


@pytest.mark.parametrize("change", [
    lambda file: os.write(file, b"new"),
    lambda file: os.ftruncate(file, 1),
    lambda file: allocate_range(file, 0, 0, 200_000),
    lambda file: os.copy_file_range(file, file, 10, 10, 0),
], ids=["write", "ftruncate", "fallocate", "copy_file_range"])
def test_change_clears_a_setuid_bit_that_another_mount_set(directories, home, change):
    with open(home / "foreign", "r+b") as file:
        (directories[0] / "foreign").chmod(0o4777)
        with act_as(USER):
            change(file.fileno())
    assert stat.S_IMODE((directories[0] / "foreign").stat().st_mode) == 0o777


def test_truncation_of_a_setuid_file_keeps_the_chmod_of_another_mount(directories, home):
    (home / "own").chmod(0o4777)
    with open(home / "own", "r+b", buffering=0) as file:
        file.read()
        with open(directories[0] / "own", "ab") as appender:
            appender.write(b"makes the first mount raise the kernel's size")
        file.write(b"dirty")
        os.fsync(file.fileno())
        (directories[0] / "own").chmod(0o4700)
        with act_as(USER):
            file.truncate(1)
    assert stat.S_IMODE((directories[0] / "own").stat().st_mode) == 0o700
