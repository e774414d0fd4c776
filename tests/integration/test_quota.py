"""Usage accounting and quotas, through mounts and the command line."""

import ctypes
import errno
import os

import pytest
from support import MIB, generate_bytes, get_codings
from system_calls import write_asynchronously

from harness.cluster import migrate_paths, run_exnode, run_exnode_json, wait_until


def get_usage(directory, *owner):
    rows = run_exnode_json("usage", *owner, cwd=directory)["usage"]
    return rows[0] if rows else None


def create_owned_file(path, uid, content=b""):
    path.touch()
    os.chown(path, uid, uid)
    path.write_bytes(content)


def exceeds_quota(operation):
    try:
        operation()
    except OSError as error:
        assert error.errno == errno.EDQUOT
        return True
    return False


def test_usage_follows_writes_migration_and_deletion(directories):
    directory = directories[0]
    for index in range(8):
        (directory / str(index)).mkdir()
        create_owned_file(directory / str(index) / "file", 5001, generate_bytes(1000, index))
    os.truncate(directory / "0/file", 100 * MIB)
    migrate_paths("capacity", directory / "0", directory / "1")
    for owner in ("--user", "--group"):
        usage = get_usage(directories[1], owner, 5001)
        assert (usage["bytes"], usage["inodes"]) == (8000, 8)
        assert usage["tiers"] == {"capacity": {"bytes": 2000, "inodes": 2},
                                  "ssd": {"bytes": 6000, "inodes": 6}}
    for path in directory.glob("*/file"):
        path.unlink()
    wait_until(lambda: get_usage(directory, "--user", 5001) is None, 30, "the usage is zero")


def test_byte_quota_refuses_growth_but_not_overwrites_or_migration(directories):
    directory = directories[0]
    content = generate_bytes(2 * MIB, 1)
    create_owned_file(directory / "data", 5002, content)
    run_exnode("quota", "set", "--user", 5002, "--bytes", "1MiB", cwd=directory)
    probe = directories[1] / "probe"
    create_owned_file(probe, 5002)
    wait_until(lambda: exceeds_quota(lambda: probe.write_bytes(b"x")), 30, "the quota applies")

    with open(directory / "data", "r+b") as file:
        file.write(content[:MIB])
    migrate_paths("archive", directory / "data")
    assert get_codings(directory / "data") == {(10, 4)}
    assert (directories[1] / "data").read_bytes() == content

    run_exnode("quota", "remove", "--user", 5002, cwd=directory)
    wait_until(lambda: not exceeds_quota(lambda: probe.write_bytes(b"y")), 30, "the quota is gone")
    assert (directory / "probe").read_bytes() == b"y"


def test_refused_asynchronous_append_keeps_the_bytes_of_another_mount(directories):
    """After such a failure, the kernel truncates the file to the size that it holds."""
    paths = [directory / "log" for directory in directories]
    create_owned_file(paths[0], 5009, bytes(2 * MIB))
    descriptor = os.open(paths[0], os.O_WRONLY | os.O_APPEND | os.O_DIRECT | os.O_DSYNC)
    run_exnode("quota", "set", "--user", 5009, "--bytes", "1MiB", cwd=directories[0])
    wait_until(lambda: exceeds_quota(lambda: os.write(descriptor, b"x")), 30, "the quota applies")
    os.chown(paths[1], 0, 0)
    for _ in range(3):
        with open(paths[1], "ab") as file:
            file.write(b"saved")
    content = b"refused"
    address = ctypes.cast(content, ctypes.c_void_p).value
    assert write_asynchronously(descriptor, address, len(content)) == -errno.EDQUOT
    assert exceeds_quota(lambda: os.close(descriptor))
    assert paths[1].read_bytes().endswith(3 * b"saved")


def test_group_inode_quota_refuses_new_files_and_directories(directories):
    directory = directories[0]
    os.chown(directory, 0, 5003)
    directory.chmod(0o2755)
    run_exnode("quota", "set", "--group", 5003, "--bytes", "1GB", cwd=directory)
    result = run_exnode_json("quota", "set", "--group", 5003, "--inodes", 1, cwd=directory)
    assert result["quotas"] == [{"type": "group", "id": 5003, "name": "5003", "bytes": 0,
                                 "byte_limit": 10**9, "inodes": 1, "inode_limit": 1}]

    def replace_file():
        (directory / "file").touch()
        (directory / "file").unlink()

    wait_until(lambda: exceeds_quota(replace_file), 30, "the quota applies")
    wait_until(lambda: exceeds_quota((directory / os.urandom(8).hex()).mkdir), 30,
               "the quota applies on the new directory's shard")


@pytest.mark.parametrize("arguments", [
    ["set", "--bytes", "1GB"],
    ["set", "--user", "0"],
    ["set", "--user", "0", "--group", "0", "--inodes", "1"],
    ["set", "--user", "0", "--inodes", "-1"],
    ["remove", "--user", "no such user"],
])
def test_invalid_usage_exits_with_2(directories, arguments):
    result = run_exnode("quota", *arguments, check=False, cwd=directories[0])
    assert (result.returncode, result.stdout) == (2, "")
