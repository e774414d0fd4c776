"""The trash keeps removed names until their restore, purge or expiry (P7)."""

import errno
import functools
import json
import os
import shutil
import threading

import pytest
from fault_support import keep_killed, save_file
from support import MIB, expect_errno, generate_bytes, get_codings, list_allocations, needs_root
from tree_support import create_tree, describe_tree, run_as_user

from harness.cluster import run_exnode, run_exnode_json, wait_until

ALICE, BOB = 5001, 5002


@pytest.fixture
def directory(directories):
    run_exnode("trash", "enable", directories[0], "--keep", "1h")
    return directories[0]


def list_trash(path):
    entries = run_exnode_json("trash", "list", path)["entries"]
    return [os.path.relpath(entry["path"], path) for entry in entries]


def test_restore_brings_back_a_tree_on_every_mount(shared_cluster, directories, directory):
    trees = [path / "tree" for path in directories]
    create_tree(trees[0])
    expected = describe_tree(trees[0])
    working_directory = os.open(trees[0] / "directory0", os.O_RDONLY)
    shutil.rmtree(trees[1])
    assert not trees[0].exists() and len(list_trash(directory)) == len(expected)
    assert shared_cluster.run_fsck()["namespace_errors"] == 0
    for remover, restorer in ((trees[0], trees[0]), (trees[0], trees[1])):
        assert run_exnode_json("trash", "restore", restorer)["restored"] == len(expected)
        assert [describe_tree(tree) for tree in trees] == [expected, expected]
        assert list_trash(directory) == []
        shutil.rmtree(remover)
        assert not any(tree.exists() for tree in trees)
    os.close(working_directory)
    assert shared_cluster.run_fsck()["namespace_errors"] == 0


def test_restore_never_overwrites_and_selects_a_version(directory):
    path = directory / "file"
    for version in (b"1", b"2", b"3"):
        (directory / "new").write_bytes(version)
        os.replace(directory / "new", path)
    result = run_exnode("trash", "restore", path, check=False)
    assert result.returncode == 1 and "--to" in result.stderr
    oldest = run_exnode_json("trash", "list", path)["entries"][-1]
    run_exnode("trash", "restore", path, "--id", oldest["id"], "--to", directory / "oldest")
    run_exnode("trash", "restore", path, "--to", directory / "previous")
    assert {file.name: file.read_bytes() for file in directory.iterdir()} == {
        "file": b"3", "previous": b"2", "oldest": b"1"}


def test_restore_merges_into_a_new_directory_and_skips_an_earlier_one(directory):
    tree = directory / "tree"
    for names in (["earlier"], ["kept", "restored"]):
        (tree / "inner").mkdir(parents=True)
        for name in names:
            (tree / "inner" / name).write_text("old")
        shutil.rmtree(tree)
    (tree / "inner").mkdir(parents=True)
    (tree / "inner/kept").write_text("new")
    assert run_exnode("trash", "restore", tree, check=False).returncode == 1
    (tree / "inner/kept").rename(tree / "inner/moved")
    assert run_exnode_json("trash", "restore", tree) == {"restored": 2, "existing": 0, "failed": 0}
    assert {path.name: path.read_text() for path in (tree / "inner").iterdir()} == {
        "moved": "new", "kept": "old", "restored": "old"}


def test_restore_of_one_file_brings_back_only_its_directories(directory):
    create_tree(directory / "tree")
    expected = describe_tree(directory / "tree")
    shutil.rmtree(directory / "tree")
    path = directory / "tree/directory3/inner/file1"
    assert run_exnode_json("trash", "restore", path)["restored"] == 4
    assert list(path.parent.iterdir()) == [path]
    run_exnode("trash", "restore", directory)
    assert describe_tree(directory / "tree") == expected


def test_reset_returns_to_the_parent_period(directories):
    home, scratch = directories[0], directories[0] / "scratch"
    scratch.mkdir()
    run_exnode("trash", "enable", home, "--keep", "2d")
    run_exnode("trash", "disable", scratch)
    (directories[1] / "scratch/deleted").touch()
    (directories[1] / "scratch/deleted").unlink()
    assert run_exnode_json("trash", "reset", scratch) == {
        "keep_seconds": 2 * 86400, "directory": str(home)}
    (directories[1] / "scratch/kept").touch()
    (directories[1] / "scratch/kept").unlink()
    assert list_trash(home) == ["scratch/kept"]


def test_period_follows_moves_and_the_nearest_setting(directories):
    home, outside = directories[0] / "parent/home", directories[0] / "outside"
    for path in (home / "scratch", home / "leaving", outside / "arriving/inner"):
        path.mkdir(parents=True)
        (path / "file").touch()
    run_exnode("trash", "enable", home, "--keep", "2d")
    run_exnode("trash", "disable", home / "scratch")
    os.rename(directories[1] / "outside/arriving", directories[1] / "parent/home/arriving")
    os.rename(home / "leaving", outside / "leaving")
    assert run_exnode_json("trash", "show", home / "arriving/inner") == {
        "keep_seconds": 2 * 86400, "directory": str(home)}
    shutil.rmtree(outside)
    shutil.rmtree(home.parent)
    assert list_trash(directories[0]) == [
        "parent", *(f"parent/home{path}" for path in (
            "", "/arriving", "/arriving/inner", "/arriving/inner/file", "/scratch"))]


@needs_root
def test_users_reach_only_their_own_trash(shared_cluster, directory):
    run_as = functools.partial(run_as_user, shared_cluster)
    directory.chmod(0o777)
    run_as(ALICE, directory,
           "mkdir own; echo a >own/file; echo a >shared; rm -r own").check_returncode()
    run_as(BOB, directory, "rm -f shared").check_returncode()
    for user, expected_count in ((ALICE, 3), (BOB, 1)):
        listing = run_as(user, directory, "exnode trash list --json").stdout
        assert len(json.loads(listing)["entries"]) == expected_count
    for arguments, message in (("restore own", "has nothing"), ("purge shared", "other users"),
                               (f"list --user {ALICE}", "only root"), ("disable .", "owner")):
        result = run_as(BOB, directory, f"exnode trash {arguments}")
        assert result.returncode == 1 and message in result.stderr, result.stderr
    directory.chmod(0o755)
    assert "Permission denied" in run_as(ALICE, directory, "exnode trash restore own").stderr
    directory.chmod(0o777)
    run_as(ALICE, directory, "exnode trash restore own").check_returncode()
    run_as(BOB, directory, "exnode trash restore shared").check_returncode()
    assert [(directory / name).stat().st_uid for name in ("own/file", "shared")] == [ALICE, ALICE]


@needs_root
def test_purge_keeps_the_directories_of_entries_that_stay(shared_cluster, directory):
    directory.chmod(0o777)
    for user, script in ((ALICE, "mkdir -p tree/inner; chmod 777 tree/inner; touch tree/own"),
                         (BOB, "touch tree/inner/file"),
                         (ALICE, "rm -rf tree; ! exnode trash purge tree")):
        run_as_user(shared_cluster, user, directory, script).check_returncode()
    assert list_trash(directory) == ["tree", "tree/inner", "tree/inner/file"]


@needs_root
def test_purge_keeps_the_directory_of_an_unseen_entry(shared_cluster, directory):
    directory.chmod(0o777)
    for user, script in ((ALICE, "mkdir -m 777 tree"), (BOB, "touch tree/file; rm tree/file"),
                         (ALICE, "rmdir tree; exnode trash purge tree")):
        run_as_user(shared_cluster, user, directory, script).check_returncode()
    assert list_trash(directory) == ["tree", "tree/file"]


def test_invalid_input_changes_nothing(directory, tmp_path):
    (directory / "file").touch()
    (directory / "removed").touch()
    (directory / "removed").unlink()
    for arguments, message in (
            (("enable", directory, "--keep", "0"), "must be from 1s"),
            (("enable", directory, "--keep", "4000d"), "must be from 1s"),
            (("enable", directory / "file"), "not a directory"),
            (("enable", directory / "absent"), "No such file"),
            (("list", tmp_path), "not on an exnode mount"),
            (("purge", directory / "absent"), "has nothing"),
            (("restore", ""), "empty"),
            (("restore", directory / "removed", "--id", "9.9"), "no entry with ID"),
            (("restore", directory / "removed", "--to", directory / "absent/x"), "does not exist"),
            (("restore", directory / "removed", "--to", directory / ("x" * 256)), "too long"),
            (("restore", directory / "removed", "--to", tmp_path / "file"), "not on an exnode")):
        result = run_exnode("trash", *arguments, check=False)
        assert result.returncode in (1, 2) and message in result.stderr, (arguments, result.stderr)
    assert run_exnode_json("trash", "show", directory)["keep_seconds"] == 3600
    assert list_trash(directory) == ["removed"]


@needs_root
def test_trash_counts_against_a_quota_and_cools_until_a_purge_or_expiry(cluster):
    mount = cluster.mounts[0]
    run_exnode("trash", "enable", mount, "--keep", "1h")
    run_exnode("quota", "set", "--user", 0, "--bytes", "3MiB", "--mount", mount)
    for name in ("restored", "purged"):
        save_file(mount / name, generate_bytes(MIB, name))
        (mount / name).unlink()
    with expect_errno(errno.EDQUOT):
        save_file(mount / "large", bytes(2 * MIB))
    os.truncate(mount / "large", 0)
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text('[[rule]]\nname = "all"\npolicy = "capacity"\n')
    run_exnode("rules", "apply", rules_path, "--mount", mount)
    wait_until(lambda: not list_allocations(cluster, "ssd"), 60, "the trash has left ssd")
    run_exnode("trash", "restore", mount / "restored")
    assert (mount / "restored").read_bytes() == generate_bytes(MIB, "restored")
    assert get_codings(mount / "restored") == {(6, 3)}

    run_exnode("trash", "enable", mount, "--keep", "1s")
    (mount / "restored").unlink()
    wait_until(lambda: list_trash(mount) == ["purged"], 30, "the short period ends")
    assert run_exnode_json("trash", "purge", mount)["purged"] == 1
    wait_until(lambda: not list_allocations(cluster, "capacity"), 60, "the bytes are freed")


def test_removal_and_restore_survive_failovers_and_a_restart(cluster):
    def run_during_failover(function, shard):
        thread = threading.Thread(target=function)
        leader = cluster.find_leader(shard)
        thread.start()
        with keep_killed(cluster, [leader]):
            thread.join()

    tree = cluster.mounts[0] / "tree"
    create_tree(tree, directory_count=12, file_count=10)
    run_exnode("trash", "enable", tree)
    expected = describe_tree(tree)
    run_during_failover(lambda: shutil.rmtree(cluster.mounts[1] / "tree"), 1)
    cluster.stop()
    cluster.start()
    assert len(list_trash(tree)) == len(expected)
    run_during_failover(lambda: run_exnode("trash", "restore", tree), 2)
    assert describe_tree(cluster.mounts[1] / "tree") == expected
    assert cluster.run_fsck()["namespace_errors"] == 0
