"""A snapshot is the state of all files at one instant, and pins no tier (P8)."""

import errno
import fcntl
import itertools
import os
import shutil
import subprocess
from contextlib import contextmanager

from fault_support import keep_killed, save_file
from support import MIB, expect_errno, generate_bytes, list_allocations, needs_root, repeat_calls
from tree_support import create_tree, describe_tree, run_as_user

from harness.backup import destroy_metadata, wait_for_restore_point
from harness.cluster import BIN_DIRECTORY, migrate_paths, run_exnode, run_exnode_json, wait_until

ALICE, BOB = 5001, 5002


def run_snapshot(cluster, *arguments, **options):
    return run_exnode("snapshot", *arguments, "--mount", cluster.mounts[0], **options)


def list_snapshots(cluster):
    document = run_exnode_json("snapshot", "list", "--mount", cluster.mounts[0])
    return [snapshot["name"] for snapshot in document["snapshots"]]


def read_old_file(name, path, directory):
    """Return the bytes of `path` in snapshot `name`, through a copy in `directory`."""
    run_exnode("snapshot", "restore", name, path, "--to", directory / "copy")
    data = (directory / "copy").read_bytes()
    (directory / "copy").unlink()
    return data


@contextmanager
def mount_snapshot(cluster, name):
    path = cluster.directory / f"snapshot-{name}"
    path.mkdir()
    process = subprocess.Popen(
        [BIN_DIRECTORY / "exnode", "mount", "--config", cluster.get_config_path("mount0"),
         "--mount-point", path, "--snapshot", name, "--ready-fd", "1"], stdout=subprocess.PIPE)
    try:
        assert process.stdout.read(1) == b"\n"
        yield path
    finally:
        process.terminate()
        process.wait(60)


def damage_tree(root):
    (root / "directory0/inner/file0").write_bytes(b"truncated")
    with open(root / "directory3/inner/file0", "r+b") as file:
        file.seek(100)
        file.write(b"overwritten" * 200)
    os.removexattr(root / "directory1/inner/file1", "user.name")
    (root / "directory2").chmod(0o700)
    (root / "directory4/inner").rename(root / "directory5/moved")
    shutil.rmtree(root / "directory1")
    (root / "new").touch()


def test_restore_copies_a_tree_as_it_was(shared_cluster, directories):
    tree = directories[0] / "tree"
    create_tree(tree)
    with open(tree / "sparse", "wb") as file:
        file.seek(5 * MIB + 1)
        file.write(generate_bytes(3 * MIB, 1))
        file.truncate(20 * MIB)
    expected = describe_tree(tree, has_inode_numbers=False)
    run_snapshot(shared_cluster, "create", "copy")
    damage_tree(directories[1] / "tree")
    run_exnode("snapshot", "restore", "copy", tree, "--to", directories[1] / "restored")
    assert describe_tree(directories[0] / "restored", has_inode_numbers=False) == expected
    assert (directories[0] / "restored/sparse").stat().st_blocks * 512 < 4 * MIB
    shutil.rmtree(tree)
    run_exnode("snapshot", "restore", "copy", tree)
    assert describe_tree(tree, has_inode_numbers=False) == expected
    versions = run_exnode_json("snapshot", "list", tree / "sparse")["snapshots"]
    assert [(version["name"], version["size"]) for version in versions] == [("copy", 20 * MIB)]
    report = shared_cluster.run_fsck()
    assert (report["namespace_errors"], report["missing_allocations"]) == (0, 0)


def test_mount_serves_a_snapshot_read_only(shared_cluster, directories):
    create_tree(directories[0])
    expected = describe_tree(directories[0])
    run_snapshot(shared_cluster, "create", "mounted")
    with mount_snapshot(shared_cluster, "mounted") as mount:
        tree = mount / directories[0].name
        with (open(tree / "directory0/inner/file0", "rb") as old_file,
              open(directories[0] / "directory0/inner/file0", "rb") as live_file):
            for file in (old_file, live_file):
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            damage_tree(directories[0])
            assert old_file.read() == generate_bytes(1000, "0/0")
        assert describe_tree(tree) == expected
        with expect_errno(errno.EROFS):
            (tree / "new").touch()
        inode_count = os.statvfs(directories[0]).f_files
        (directories[0] / "new").unlink()
        wait_until(lambda: os.statvfs(directories[0]).f_files < inode_count, 20,
                   "the mount delays no deletion")
        run_snapshot(shared_cluster, "delete", "mounted")
        wait_until(lambda: "Input/output" in subprocess.getoutput(f"ls {tree}"),
                   20, "the deleted snapshot is refused")


@needs_root
def test_user_restores_only_what_the_snapshot_lets_them_read(shared_cluster, directories):
    home = directories[0]
    home.chmod(0o777)
    run_as_user(shared_cluster, ALICE, home,
                "mkdir -m 700 private; mkdir shared; echo a >private/file;"
                "echo b >shared/file; chmod 4755 shared/file; echo c >shared/secret;"
                "chmod 600 shared/secret").check_returncode()
    run_snapshot(shared_cluster, "create", "users")
    run_as_user(shared_cluster, ALICE, home, "rm -r private shared;"
                "exnode snapshot restore users private").check_returncode()
    assert (home / "private/file").read_text() == "a\n"
    shutil.rmtree(home / "private")
    for arguments, message in (("restore users private/file --to stolen", "Permission denied"),
                               ("restore users shared", "secret: Permission denied"),
                               ("create other", "only root"), ("delete users", "only root"),
                               ("schedule other --every 1h --keep 1", "only root")):
        result = run_as_user(shared_cluster, BOB, home, f"exnode snapshot {arguments}")
        assert result.returncode == 1 and message in result.stderr, result.stderr
    assert [path.name for path in home.rglob("*")] == ["shared", "file"]
    status = (home / "shared/file").stat()
    assert (status.st_uid, status.st_mode & 0o7777) == (BOB, 0o755)


def test_invalid_input_changes_nothing(shared_cluster, directories):
    path = directories[0] / "file"
    path.write_text("old")
    run_snapshot(shared_cluster, "create", "valid")
    path.write_text("new")
    names = list_snapshots(shared_cluster)
    for arguments, message in (
            (("create", "valid"), "exists already"), (("create", "a/b"), "must be 1 to 64"),
            (("create", ""), "must be 1 to 64"), (("create", "\udcff"), "must be 1 to 64"),
            (("delete", "absent"), "no snapshot is named"),
            (("schedule", "often", "--every", "1ms", "--keep", 1), "must be from 1s"),
            (("schedule", "often", "--every", "1h", "--keep", 0), "--keep"),
            (("schedule", "often", "--every", "1h", "--keep", 256), "the limit is 256"),
            (("unschedule", "absent"), "no schedule is named"),
            (("restore", "absent", path), "no snapshot is named"),
            (("restore", "valid", path), "exists; name another path"),
            (("restore", "valid", directories[0] / "absent"), "No such file"),
            (("restore", "valid", path, "--to", directories[0] / "absent/file"), "No such file")):
        result = run_exnode("snapshot", *arguments, cwd=directories[0], check=False)
        assert result.returncode in (1, 2) and message in result.stderr, (arguments, result.stderr)
    assert list_snapshots(shared_cluster) == names
    assert [(file, file.read_text()) for file in directories[0].iterdir()] == [(path, "new")]


def test_snapshot_follows_migration_and_rules_and_its_deletion_frees_space(cluster, tmp_path):
    mount = cluster.mounts[0]
    files = {mount / name: generate_bytes(4 * MIB, name)
             for name in ("shared", "replaced", "removed")}
    for path, data in files.items():
        save_file(path, data)
    run_exnode("policy", "set", mount / "removed", "mirror")
    run_snapshot(cluster, "create", "old")
    save_file(mount / "replaced", b"new")
    (mount / "removed").unlink()
    assert migrate_paths("capacity", mount / "shared")["bytes"] == 4 * MIB
    wait_until(lambda: "(snapshots)" in run_exnode("usage", "--mount", mount).stdout, 20,
               "the usage lists the snapshots")
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text('[[rule]]\nname = "all"\nunmodified_for = "1s"\npolicy = "capacity"\n')
    run_exnode("rules", "apply", rules_path, "--mount", mount)
    wait_until(lambda: not list_allocations(cluster, "ssd"), 60, "no snapshot pins ssd")
    assert {path: read_old_file("old", path, tmp_path) for path in files} == files
    for name in ("shared", "replaced"):
        (mount / name).unlink()
    with keep_killed(cluster, cluster.list_processes(tier="capacity")[:3]):
        assert read_old_file("old", mount / "shared", tmp_path) == files[mount / "shared"]
    run_snapshot(cluster, "delete", "old")
    wait_until(lambda: not list_allocations(cluster, "capacity"), 60, "the bytes are freed")


@contextmanager
def run_ordered_changes(cluster):
    """One client saves a counter in each directory in turn, and another moves a file among them."""
    def raise_counters():
        value = str(next(values)).zfill(8).encode()
        for directory in directories:
            with open(directory / "counter", "r+b") as file:
                file.write(value)

    def move_file():
        for source, target in zip(directories, directories[1:] + directories[:1]):
            os.rename(*(cluster.mounts[1] / "tree" / path.name / "moving"
                        for path in (source, target)))

    directories = [cluster.mounts[0] / "tree" / str(index) for index in range(6)]
    for directory in directories:
        directory.mkdir(parents=True)
        (directory / "counter").write_text("0" * 8)
    (directories[0] / "moving").touch()
    assert len({directory.stat().st_ino >> 48 for directory in directories}) > 1
    values = itertools.count(1)
    with repeat_calls([raise_counters, move_file]):
        yield


def check_ordered_changes(cluster, names, directory):
    for name in names:
        copy = directory / name
        run_exnode("snapshot", "restore", name, cluster.mounts[0] / "tree", "--to", copy)
        counters = [int(path.read_text()) for path in sorted(copy.glob("*/counter"))]
        assert counters == sorted(counters, reverse=True) and counters[0] - counters[-1] <= 1
        assert len(list(copy.glob("*/moving"))) == 1


def test_scheduled_snapshots_are_consistent_under_load_and_through_a_failover(cluster, tmp_path):
    with run_ordered_changes(cluster):
        run_snapshot(cluster, "schedule", "often", "--every", "1s", "--keep", 4)
        first_name = wait_until(lambda: list_snapshots(cluster), 30, "the first snapshot exists")[0]
        with keep_killed(cluster, [cluster.find_leader(0)]):
            wait_until(lambda: first_name not in list_snapshots(cluster), 60, "it is deleted")
        run_snapshot(cluster, "unschedule", "often")
    names = list_snapshots(cluster)
    assert len(names) == 4
    check_ordered_changes(cluster, names, tmp_path)


def test_creation_succeeds_under_load_on_slow_disks(start_faulty_cluster, tmp_path):
    cluster = start_faulty_cluster("--mounts", 2, "--no-throttle")
    names = ["first", "second"]
    with run_ordered_changes(cluster):
        with cluster.delay_syncs(cluster.list_processes(role="meta"), 150):
            for name in names:
                run_snapshot(cluster, "create", name)
    check_ordered_changes(cluster, names, tmp_path)


def test_creation_fails_while_shards_are_down(cluster):
    with keep_killed(cluster, cluster.list_processes(role="meta")[:2]):
        result = run_snapshot(cluster, "create", "name", check=False, timeout=30)
    assert result.returncode == 1 and "is unavailable" in result.stderr
    assert list_snapshots(cluster) == []
    run_snapshot(cluster, "create", "name")


def test_metadata_backup_contains_snapshots_and_the_trash(start_cluster, tmp_path):
    cluster = start_cluster("--no-throttle", "--archiver")
    path = cluster.mounts[0] / "file"
    run_exnode("trash", "enable", cluster.mounts[0])
    save_file(path, b"first")
    run_snapshot(cluster, "create", "old")
    save_file(path, b"second")
    path.unlink()
    wait_for_restore_point(cluster)
    destroy_metadata(cluster)
    run_exnode("cluster", "restore", cluster.directory)
    cluster.start()
    assert read_old_file("old", path, tmp_path) == b"first"
    run_exnode("trash", "restore", path)
    assert path.read_bytes() == b"second"
