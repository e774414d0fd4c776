"""Who may administer a cluster, act on other users' files, and see a group's usage."""

import json
import os
import shutil
import subprocess

import pytest

from harness.cluster import BIN_DIRECTORY, get_exnode, run_exnode, run_exnode_json
from support import needs_root

USER, GROUP = 4001, 4100
WITHOUT_CAPABILITIES = ["--bounding-set=-all", "--inh-caps=-all"]
WITH_FOWNER = ["--bounding-set=-all,+fowner", "--inh-caps=-all"]
WITH_READ_SEARCH = ["--bounding-set=-all,+dac_read_search", "--inh-caps=-all"]
WITHOUT_SYS_ADMIN = ["--bounding-set=-sys_admin", "--inh-caps=-all"]
ADMINISTRATION_COMMANDS = [["depot", "drain", "ssd-0"], ["key", "rotate"],
                           ["quota", "set", "--user", USER, "--inodes", 1],
                           ["client", "revoke", "migrator0"], ["certificate", "revoke", "1"]]

pytestmark = needs_root


@pytest.fixture
def small_cluster(start_cluster):
    cluster = start_cluster("--mounts", 2, "--no-throttle", "--depots",
                            "ssd=4,capacity=9,archive=0")
    shutil.copy(BIN_DIRECTORY / "exnode", cluster.directory)
    return cluster


def run_restricted(cluster, mount_index, restrictions, *arguments):
    """Run exnode in a mount under the options `restrictions` of setpriv(1)."""
    command = ["setpriv", *restrictions, cluster.directory / "exnode", *arguments]
    return subprocess.run(list(map(str, command)), cwd=cluster.mounts[mount_index],
                          capture_output=True, text=True, timeout=120)


def check_administration_is_refused(cluster, mount_index, restrictions, cause):
    for arguments in [*ADMINISTRATION_COMMANDS, ["fsck", cluster.mounts[mount_index]]]:
        result = run_restricted(cluster, mount_index, restrictions, *arguments)
        assert result.returncode == 1 and cause in result.stderr, (arguments, result.stderr)
    status = run_restricted(cluster, mount_index, restrictions, "status", "--json")
    assert {depot["state"] for depot in json.loads(status.stdout)["depots"]} == {"up"}


def test_mount_needs_the_right_in_its_certificate(small_cluster):
    keys = small_cluster.directory / "config/mount1"
    assert run_exnode_json("certificate", "show", keys)["administer"]
    small_cluster.stop()
    result = run_exnode("certificate", "issue", small_cluster.directory / "authority", keys,
                        "--name", "mount1", "--role", "mount")
    assert "--administer keeps it" in result.stderr
    small_cluster.start()
    check_administration_is_refused(small_cluster, 1, [], "--administer")
    path = small_cluster.mounts[1] / "file"
    path.write_bytes(b"data")
    os.chown(path, USER, USER)
    run_exnode("migrate", path, "--policy", "capacity", "--wait")
    assert get_exnode(path)["policy"] == "capacity"
    run_exnode("depot", "drain", "ssd-0", "--mount", small_cluster.mounts[0])


def test_root_needs_cap_sys_admin(small_cluster):
    for restrictions in WITHOUT_CAPABILITIES, WITHOUT_SYS_ADMIN, ["unshare", "--map-root-user"]:
        check_administration_is_refused(small_cluster, 0, restrictions, "CAP_SYS_ADMIN")


def test_root_without_capabilities_manages_only_its_own_files(small_cluster):
    tree = small_cluster.mounts[0] / "tree"
    tree.mkdir()
    for name, owner in ("own", 0), ("foreign", USER):
        (tree / name).write_bytes(b"data")
        (tree / name).chmod(0o666)
        os.chown(tree / name, owner, owner)
    private_path = small_cluster.mounts[0] / "private"
    private_path.touch(0o600)
    os.chown(private_path, USER, USER)
    for path, expected_code in ("tree/foreign", 0), ("private", 1):
        result = run_restricted(small_cluster, 0, WITHOUT_CAPABILITIES, "show", path)
        assert result.returncode == expected_code, result.stderr
    for arguments in (["policy", "set", "tree/foreign", "capacity"],
                      ["migrate", "tree/foreign", "--policy", "capacity", "--wait"]):
        assert run_restricted(small_cluster, 0, WITHOUT_CAPABILITIES, *arguments).returncode == 1
    assert subprocess.run(["setpriv", *WITHOUT_CAPABILITIES, "setfattr", "-n", "user.exnode.policy",
                           "-v", "capacity", tree / "foreign"], timeout=60).returncode == 1
    run_restricted(small_cluster, 0, WITHOUT_CAPABILITIES, "migrate", "tree", "--recursive",
                   "--policy", "capacity", "--wait")
    assert get_exnode(tree / "own")["policy"] == "capacity"
    assert get_exnode(tree / "foreign")["policy"] == "mirror"


def check_result(cluster, restrictions, arguments, expected_error=None):
    """Run exnode as root under `restrictions`, and expect success or `expected_error`."""
    result = run_restricted(cluster, 0, restrictions, *arguments.split())
    assert result.returncode == (1 if expected_error else 0), (arguments, result.stderr)
    assert (expected_error or "") in result.stderr.lower(), (arguments, result.stderr)


def create_foreign_directory(path, mode):
    path.mkdir()
    path.chmod(mode)
    os.chown(path, USER, USER)
    return path


def test_root_needs_cap_fowner_for_the_trash_of_other_users(small_cluster):
    root = small_cluster.mounts[0]
    directory = create_foreign_directory(root / "foreign", 0o755)
    for arguments in ("trash enable foreign --keep 1h", "trash disable foreign",
                      "trash reset foreign"):
        check_result(small_cluster, WITHOUT_CAPABILITIES, arguments, "cap_fowner")
        check_result(small_cluster, WITH_FOWNER, arguments)
    check_result(small_cluster, WITH_FOWNER, "trash enable foreign --keep 1h")

    (directory / "own").touch()
    (directory / "own").unlink()
    check_result(small_cluster, WITHOUT_CAPABILITIES, "trash restore foreign/own",
                 "permission denied")
    assert not (directory / "own").exists()
    check_result(small_cluster, WITH_FOWNER, "trash restore foreign/own")
    assert (directory / "own").exists()

    # The purge of root's directory would leave the other user's entry without a path.
    (directory / "tree").mkdir()
    (directory / "tree/file").touch()
    os.chown(directory / "tree/file", USER, USER)
    shutil.rmtree(directory / "tree")
    check_result(small_cluster, WITHOUT_CAPABILITIES, "trash purge foreign/tree",
                 "1 entries belong to other users")
    check_result(small_cluster, [], "trash restore foreign/tree")
    assert (directory / "tree/file").exists()


def test_root_needs_a_capability_to_read_private_files(small_cluster):
    root = small_cluster.mounts[0]
    hidden_path = create_foreign_directory(root / "closed", 0o700) / "file"
    for path, mode in (hidden_path, 0o644), (root / "private", 0o600):
        path.write_bytes(b"secret")
        path.chmod(mode)
        os.chown(path, USER, USER)
    small_cluster.run_exnode("snapshot", "create", "first")
    check_result(small_cluster, WITHOUT_CAPABILITIES, "prefetch private", "permission denied")
    check_result(small_cluster, WITH_READ_SEARCH, "prefetch private closed/file")
    # From here on, only the modes in the snapshot can refuse the read.
    (root / "closed").chmod(0o755)
    (root / "private").chmod(0o644)
    for index, name in enumerate(["private", "closed/file"]):
        arguments = f"snapshot restore first {name} --to copy{index}"
        check_result(small_cluster, WITHOUT_CAPABILITIES, arguments, "permission denied")
        assert not (root / f"copy{index}").exists()
        check_result(small_cluster, WITH_READ_SEARCH, arguments)
        assert (root / f"copy{index}").read_bytes() == b"secret"


def test_group_usage_and_quota_are_visible_only_to_members(small_cluster):
    path = small_cluster.mounts[0] / "file"
    path.write_bytes(bytes(100))
    os.chown(path, 0, GROUP)
    run_exnode("quota", "set", "--group", GROUP, "--inodes", 77, "--mount", path.parent)
    for groups, is_member in ((["--regid", USER, "--clear-groups"], False),
                              (["--regid", USER, "--groups", GROUP], True),
                              (["--regid", GROUP, "--clear-groups"], True)):
        for arguments in ["usage"], ["usage", "--group", GROUP], ["quota", "list"]:
            result = run_restricted(small_cluster, 0, ["--reuid", USER, *groups], *arguments)
            assert (str(GROUP) in result.stdout) == is_member, (groups, arguments, result)
