"""`meta recover` of one shard whose survivor has missed changes that span shards."""

import multiprocessing
import os
import shutil
import time

import pytest

from harness.cluster import get_released_program
from support import (KIB, LEASE_SECONDS, USER_ID, capture_error, check_precondition,
                     create_directory, find_read_error, format_result, make_content,
                     make_depot_option, run_command, start_workers, wait_until)

SHARD_COUNT, SHARD_SHIFT = 3, 48
# The kernel runs one rename between directories at a time on each mount.
RENAMING_MOUNT_COUNT = 6
# With 5 nodes, these are the replicas of shard 0. Shards 1 and 2 keep their majorities.
LOST_NAMES, SURVIVOR_NAME = ("meta0", "meta1"), "meta2"
CONTENT = make_content("saved", 256 * KIB)


def create_cluster(cluster, mount_count=1):
    """Starts the cluster, and returns one new directory on each shard, indexed by shard."""
    cluster.create("--no-throttle", "--meta-nodes", 5, "--meta-shards", SHARD_COUNT,
                   "--migrators", 1, make_depot_option(ssd=3), mount_count=mount_count)
    directories = {}
    for index in range(100):
        directory = create_directory(cluster.mounts[0] / f"directory{index}")
        directories.setdefault(directory.stat().st_ino >> SHARD_SHIFT, directory)
        if len(directories) == SHARD_COUNT:
            break
    check_precondition(len(directories) == SHARD_COUNT, f"only shards {list(directories)} in use")
    return directories


def lose_and_recover_shard(cluster, run_before_acceptance=lambda: None):
    """Destroys LOST_NAMES, then follows "A metadata majority is lost" in docs/operations.md."""
    cluster.stop_processes("migrator0", *(f"mount{index}" for index in range(len(cluster.mounts))))
    cluster.kill_by_name(*LOST_NAMES)
    cluster.run_exnode("meta", "recover", cluster.get_config_path(SURVIVOR_NAME), "--shards", 0,
                       "--accept-data-loss")
    cluster.start_process(SURVIVOR_NAME)
    for name in LOST_NAMES:
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.get_data_directory(name).mkdir(0o700)
        cluster.start_process(name)
        time.sleep(2)
    cluster.start_all()
    time.sleep(LEASE_SECONDS)
    run_before_acceptance()
    cluster.run_exnode("meta", "resume-reclamation", "--accept-data-loss", "--mount",
                       cluster.mounts[0])
    report = cluster.query_json("fsck")
    assert report["namespace_errors"] == 0, f"fsck problems={report['problems']}"


def test_recovery_leaves_no_name_locked(cluster):
    """After a recovery, every directory can be listed, and an unrelated directory can be moved."""
    directories = create_cluster(cluster, RENAMING_MOUNT_COUNT)
    source = create_directory(cluster.mounts[0] / "source")
    target = create_directory(cluster.mounts[0] / "target")
    (create_directory(source / "unrelated") / "file").write_bytes(CONTENT)
    stop_event = multiprocessing.Event()

    def move_directory_repeatedly(index):
        parents = [directories[(index + step) % SHARD_COUNT].name for step in (0, 1)]
        paths = [cluster.mounts[index] / parent / f"moving{index}" for parent in parents]
        paths[0].mkdir()
        while not stop_event.is_set():
            os.rename(*paths)
            paths.reverse()

    collect_results = start_workers(move_directory_repeatedly, RENAMING_MOUNT_COUNT)
    time.sleep(3)
    cluster.kill_by_name(SURVIVOR_NAME)
    time.sleep(3)
    stop_event.set()
    collect_results()
    time.sleep(1)
    (directories[0] / "lost_change").touch()
    lose_and_recover_shard(cluster)

    commands = [("ls", directory) for directory in directories.values()]
    commands += [("mv", source / "unrelated", target), ("ls", "-R", source, target)]
    results = [run_command(*command, timeout=10, check=False) for command in commands]
    failures = [f"{command[0]} {command[-1].name}: {format_result(result)}"
                for command, result in zip(commands, results) if result.returncode != 0]
    assert not failures, f"health={cluster.get_health()}, failures={failures}"


def move_file_and_recover_shard(cluster, source_shard, target_shard):
    """Returns the old and new path of a file that all replicas stored before it was renamed."""
    directories = create_cluster(cluster)
    old_path, new_path = directories[source_shard] / "file", directories[target_shard] / "file"
    old_path.write_bytes(CONTENT)
    time.sleep(LEASE_SECONDS)
    cluster.stop_processes(SURVIVOR_NAME)
    old_path.rename(new_path)
    time.sleep(1)
    (directories[0] / "lost_change").touch()
    lose_and_recover_shard(cluster)
    return old_path, new_path


def test_lost_rename_leaves_file_reachable(cluster):
    """A file of an intact shard keeps some path if a recovery loses its rename."""
    move_file_and_recover_shard(cluster, 2, 0)
    paths = [path for path in cluster.mounts[0].rglob("*") if path.is_file()]
    assert any(find_read_error(path, CONTENT) is None for path in paths), (
        f"no path leads to the file; health={cluster.get_health()}, "
        f"fsck problems={cluster.query_json('fsck')['problems']}")


def test_unlink_of_restored_name_keeps_renamed_file(cluster):
    """If a recovery restores a file's old name, unlinking it does not destroy the new one."""
    old_path, new_path = move_file_and_recover_shard(cluster, 0, 2)
    remaining_path = new_path if new_path.exists() else old_path
    if remaining_path == new_path:
        capture_error(old_path.unlink)
    time.sleep(LEASE_SECONDS)
    error = find_read_error(remaining_path, CONTENT)
    assert error is None, (f"reading the name that was not unlinked gave error={error}; "
                           f"fsck problems={cluster.query_json('fsck')['problems']}")


def test_write_to_old_name_keeps_renamed_file(cluster):
    """Half a rename is completed or undone, and does not become a hard link."""
    old_path, new_path = move_file_and_recover_shard(cluster, 0, 2)
    assert [path.read_bytes() for path in (old_path, new_path) if path.exists()] == [CONTENT]


def test_target_of_replacing_rename_still_exists(cluster):
    directories = create_cluster(cluster)
    source, target = directories[0] / "result.tmp", directories[2] / "result"
    target.write_bytes(b"old")
    source.write_bytes(b"new")
    time.sleep(1)
    cluster.stop_processes(SURVIVOR_NAME)
    source.rename(target)
    time.sleep(1)
    lose_and_recover_shard(cluster)
    assert target.read_bytes() == b"new"
    assert not source.exists()


def test_lost_rename_of_hard_link_leaves_one_of_its_names(cluster):
    """Half a rename of a file with two links does not add a third."""
    directories = create_cluster(cluster)
    old_path, new_path = directories[0] / "file", directories[2] / "file"
    old_path.write_bytes(CONTENT)
    os.link(old_path, directories[1] / "link")
    time.sleep(1)
    cluster.stop_processes(SURVIVOR_NAME)
    old_path.rename(new_path)
    lose_and_recover_shard(cluster)
    assert old_path.exists() != new_path.exists()


def test_repair_distinguishes_old_names_from_hard_links(cluster):
    """Each file is created on `inode_shard`, and has the name `old` on the shard that is lost."""
    directories = create_cluster(cluster)
    cases = [(f"{kind}{inode_shard}", kind, inode_shard) for inode_shard in range(SHARD_COUNT)
             for kind in ("renamed", "linked", "lost_link")]
    for name, _, inode_shard in cases:
        (directories[inode_shard] / name).write_bytes(CONTENT)
        (directories[inode_shard] / name).rename(directories[0] / f"{name}.old")
    # This hard link has the name from which the file's other link was renamed.
    (directories[0] / "reused").write_bytes(CONTENT)
    os.link((directories[0] / "reused").rename(directories[1] / "moved"), directories[0] / "reused")
    time.sleep(1)
    cluster.stop_processes(SURVIVOR_NAME)
    expected_counts = {"reused": 2, "moved": 2}
    for name, kind, _ in cases:
        old_path, new_path = directories[0] / f"{name}.old", directories[2] / f"{name}.new"
        if kind == "lost_link":
            os.link(old_path, directories[0] / f"{name}.lost")
        if kind == "linked":
            os.link(old_path, new_path)
            expected_counts |= {old_path.name: 2, new_path.name: 2}
        else:
            old_path.rename(new_path)
            expected_counts[new_path.name] = 1
    lose_and_recover_shard(cluster)
    link_counts = {path.name: path.stat().st_nlink for path in cluster.mounts[0].rglob("*")
                   if path.is_file()}
    assert link_counts == expected_counts, f"{link_counts=}"


def test_lost_target_of_rename_is_restored(cluster):
    """Renames from an intact shard into the lost one: of a hard link, and over another file."""
    directories = create_cluster(cluster)

    def count_inodes():
        return cluster.query_json("usage", "--user", 0)["usage"][0]["inodes"]

    (directories[1] / "first_link").write_bytes(CONTENT)
    os.link(directories[1] / "first_link", directories[2] / "second_link")
    (directories[1] / "source").write_bytes(CONTENT)
    (directories[2] / "target").write_bytes(b"replaced")
    (directories[2] / "target").rename(directories[0] / "target")
    time.sleep(1)
    cluster.stop_processes(SURVIVOR_NAME)
    (directories[2] / "second_link").rename(directories[0] / "second_link")
    inode_count = count_inodes()
    (directories[1] / "source").rename(directories[0] / "target")
    check_precondition(wait_until(lambda: count_inodes() < inode_count, 30),
                       "the replaced file was not deleted")
    lose_and_recover_shard(cluster)
    errors = {name: find_read_error(directories[0] / name, CONTENT)
              for name in ("second_link", "target")}
    assert not any(errors.values()), f"{errors=}"


def test_rename_lost_with_inode_shard_leaves_one_name(cluster):
    """A hard link moves from an intact shard into the lost one, which also stores its inode."""
    directories = create_cluster(cluster)
    old_path, new_path = directories[2] / "second_link", directories[0] / "second_link"
    (directories[0] / "first_link").write_bytes(CONTENT)
    os.link(directories[0] / "first_link", old_path)
    time.sleep(1)
    cluster.stop_processes(SURVIVOR_NAME)
    old_path.rename(new_path)
    lose_and_recover_shard(cluster)
    paths = [path for path in cluster.mounts[0].rglob("*") if path.is_file()]
    assert old_path.exists() != new_path.exists(), f"{paths=}"


def test_each_link_renamed_into_lost_shard_keeps_one_name(cluster):
    """Several links of each file move or are removed, and its inode records none of their names."""
    directories = create_cluster(cluster)
    kinds = ("moved", "also_moved", "replacing", "removed", "returned", "long_removed", "orphaned")
    lost, intact = directories[0], directories[2]
    for shard, directory in directories.items():
        (directory / "file").write_bytes(CONTENT)
        for kind in kinds:
            os.link(directory / "file", intact / f"{kind}{shard}")
        (lost / f"replacing{shard}").write_bytes(b"replaced")
        (intact / f"long_removed{shard}").rename(lost / "long_removed").unlink()
    time.sleep(1)
    cluster.stop_processes(SURVIVOR_NAME)
    lost_directory = create_directory_on_shard(cluster.mounts[0], "lost_directory", 0)
    expected_paths = set()
    for shard, directory in directories.items():
        for name in (f"moved{shard}", f"also_moved{shard}"):
            expected_paths.add((intact / name).rename(lost / name))
        (intact / f"replacing{shard}").rename(lost / f"replacing{shard}")
        (intact / f"removed{shard}").unlink()
        (intact / f"returned{shard}").rename(lost / "returned").rename(intact / "returned").unlink()
        (intact / f"orphaned{shard}").rename(lost_directory / f"orphaned{shard}")
        (intact / f"orphaned{shard}").touch()
        os.link(directory / "file", intact / f"last{shard}")
        inode = (directory / "file").stat().st_ino
        expected_paths |= {directory / "file", intact / f"replacing{shard}",
                           intact / f"last{shard}",
                           cluster.mounts[0] / "lost+found" / f"{inode}.0.orphaned{shard}"}
    lose_and_recover_shard(cluster)
    paths = {path for path in cluster.mounts[0].rglob("*")
             if path.is_file() and path.read_bytes() == CONTENT}
    assert paths == expected_paths, (
        f"missing={expected_paths - paths}, unexpected={paths - expected_paths}")


def test_repairs_follow_removals_of_links(cluster):
    """A lost removal hides no lost rename, and no repair undoes a removal that was not lost."""
    directories = create_cluster(cluster)
    lost, intact = directories[0], directories[1]
    for name in ("renamed", "linked", "removed_later"):
        (intact / name).write_bytes(CONTENT)
    os.link(intact / "renamed", lost / "lost_removal")
    for name in ("second", "third", "old"):
        os.link(intact / "removed_later", lost / name)
    (intact / "removed_later").unlink()
    time.sleep(1)
    cluster.stop_processes(SURVIVOR_NAME)
    (intact / "renamed").rename(lost / "renamed")
    (lost / "lost_removal").unlink()
    os.link(intact / "linked", lost / "kept")
    (intact / "linked").rename(intact / "removed").unlink()
    (lost / "old").rename(lost / "new")
    lose_and_recover_shard(cluster, (lost / "old").unlink)
    names = {path.name for path in cluster.mounts[0].rglob("*") if path.is_file()}
    assert names - {"lost_removal"} == {"renamed", "kept", "second", "third"}, f"{names=}"


def test_second_recovery_restores_no_name_from_before_the_first(cluster):
    directories = create_cluster(cluster)
    lost, intact = directories[0], directories[1]
    (lost / "file").write_bytes(CONTENT)
    os.link(lost / "file", lost / "old")
    (lost / "old").rename(intact / "old").rename(lost / "old")
    time.sleep(1)
    cluster.stop_processes(SURVIVOR_NAME)
    (lost / "old").rename(intact / "new")
    lose_and_recover_shard(cluster)
    check_precondition(wait_until(lambda: cluster.get_health() == "ok", 60), "health is not ok")
    cluster.stop_processes(SURVIVOR_NAME)
    (intact / "new").unlink()
    lose_and_recover_shard(cluster, lambda: (lost / "file").rename(lost / "renamed"))
    assert [path.name for path in cluster.mounts[0].rglob("*") if path.is_file()] == ["renamed"]


@pytest.mark.parametrize("link_count", [
    1,
    pytest.param(2, marks=pytest.mark.xfail(
        reason="R24: an entry from before format version 3 has no link ID", strict=True))])
@pytest.mark.upgrade
def test_lost_rename_of_released_program_leaves_one_name(cluster, link_count):
    current_binary, cluster.binary = cluster.binary, get_released_program(2)
    directories = create_cluster(cluster)
    old_path, new_path = directories[0] / "file", directories[2] / "file"
    old_path.write_bytes(CONTENT)
    if link_count == 2:
        os.link(old_path, directories[0] / "other_link")
    time.sleep(1)
    cluster.stop_processes(SURVIVOR_NAME)
    old_path.rename(new_path)
    cluster.stop()
    cluster.binary = current_binary
    for name in ("meta3", "meta4"):
        cluster.start_process(name)
    lose_and_recover_shard(cluster)
    assert old_path.exists() != new_path.exists()


@pytest.mark.upgrade
def test_upgrade_repairs_recovery_that_no_depot_reports(cluster):
    """The recovery precedes format version 3, and no rollback mark requests a repair after it."""
    current_binary, cluster.binary = cluster.binary, get_released_program(2)
    directories = create_cluster(cluster)
    old_path, new_path = directories[0] / "file", directories[2] / "file"
    old_path.touch()
    cluster.stop_processes("migrator0", "ssd-0", "ssd-1", "ssd-2")
    time.sleep(1)
    cluster.stop_processes(SURVIVOR_NAME)
    old_path.rename(new_path)
    cluster.stop()
    cluster.binary = current_binary
    for name in ("meta3", "meta4"):
        cluster.start_process(name)
    lose_and_recover_shard(cluster)
    assert old_path.exists() != new_path.exists()


def test_quota_is_enforced_only_if_listed(cluster):
    """After a recovery, no shard enforces a quota that `quota list` does not show."""
    directories = create_cluster(cluster)
    os.chown(directories[2], USER_ID, USER_ID)
    cluster.stop_processes(SURVIVOR_NAME)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", "1MB")
    time.sleep(3)
    lose_and_recover_shard(cluster)
    time.sleep(2)  # Shard 0 corrects the allowances every 0.5 s.
    quotas = cluster.run_exnode("quota", "list", "--json").stdout
    result = run_command("dd", "if=/dev/zero", f"of={directories[2]}/file", "bs=1M", "count=2",
                         "conv=fsync", user=USER_ID, check=False)
    assert (str(USER_ID) in quotas) == (result.returncode != 0), (
        f"quota list={quotas!r}, but a write of 2 MiB gave {format_result(result)}")


def create_directory_on_shard(parent, name, shard):
    for _ in range(100):
        directory = create_directory(parent / name)
        if directory.stat().st_ino >> SHARD_SHIFT == shard:
            return directory
        directory.rmdir()
    check_precondition(False, f"no new directory is on {shard=}")


def test_lost_directory_changes_leave_files_reachable(cluster):
    """Files of an intact shard survive a lost mkdir, link and move, and a resulting cycle."""
    directories = create_cluster(cluster)
    root = cluster.mounts[0]
    outer = create_directory_on_shard(root, "outer", 0)
    inner = create_directory_on_shard(root, "inner", 2).rename(outer / "inner")
    (inner / "in_cycle").write_bytes(CONTENT)
    (directories[2] / "linked").write_bytes(CONTENT)
    time.sleep(1)
    cluster.stop_processes(SURVIVOR_NAME)
    outer.rename(inner.rename(root / "inner") / "outer")
    os.link(directories[2] / "linked", root / "lost_link")
    lost_parent = create_directory_on_shard(root, "lost_parent", 0)
    orphan = create_directory_on_shard(root, "orphan", 2).rename(lost_parent / "orphan")
    (orphan / "in_orphan").write_bytes(CONTENT)
    lose_and_recover_shard(cluster)

    paths = {path.name: path for path in root.rglob("*") if path.is_file()}
    assert set(paths) == {"in_cycle", "linked", "lost_link", "in_orphan"}, f"{paths=}"
    assert all(path.read_bytes() == CONTENT for path in paths.values())
    link_counts = {name: path.stat().st_nlink for name, path in paths.items()}
    assert link_counts == {"in_cycle": 1, "in_orphan": 1, "linked": 2, "lost_link": 2}
    assert paths["in_orphan"].is_relative_to(root / "lost+found")
    assert (root / "lost+found").stat().st_mode & 0o777 == 0o700


def test_removed_link_stays_removed(cluster):
    directories = create_cluster(cluster)
    source = directories[1] / "file"
    source.write_text("saved")
    time.sleep(1)
    cluster.stop_processes(SURVIVOR_NAME)
    os.link(source, directories[0] / "kept")
    os.link(source, directories[0] / "removed")
    os.unlink(directories[0] / "removed")
    (directories[0] / "lost_change").write_text("x")
    lose_and_recover_shard(cluster)
    assert not (directories[0] / "removed").exists()
    assert source.read_text() == "saved"


@pytest.mark.parametrize("removed_link_count", [3, 256])
def test_rename_lost_after_clock_change_leaves_one_name(cluster, monkeypatch, removed_link_count):
    """The repair restores the lost rename, but not the renames of links that were removed."""
    offset_seconds = -3600
    monkeypatch.setenv("LD_PRELOAD", str(cluster.binary.parent / "fault_shim.so"))
    directories = create_cluster(cluster)
    old_path, new_path = directories[2] / "second_link", directories[0] / "second_link"
    (directories[0] / "first_link").write_bytes(CONTENT)
    for index in range(removed_link_count):
        os.link(directories[0] / "first_link", directories[1] / "removed")
        (directories[1] / "removed").rename(directories[0] / f"removed{index}").unlink()
    os.link(directories[0] / "first_link", directories[1] / "second_link")
    (directories[1] / "second_link").rename(old_path)
    os.link(directories[0] / "first_link", directories[2] / "third_link")
    for control_path in cluster.directory.glob("faults/meta*/control"):
        with open(control_path, "r+b") as control_file:
            control_file.write(offset_seconds.to_bytes(8, "little", signed=True))
    time.sleep(1)
    cluster.stop_processes(SURVIVOR_NAME)
    old_path.rename(new_path)
    (directories[2] / "third_link").rename(directories[0] / "third_link")
    lose_and_recover_shard(cluster)
    assert old_path.exists() != new_path.exists()
    assert len(list(cluster.mounts[0].glob("*/third_link"))) == 1
    assert not list(cluster.mounts[0].rglob("*removed*"))


def test_recovery_keeps_the_snapshots_that_the_survivor_has(cluster, tmp_path):
    """Shard 0 loses the second snapshot, whose cuts remain on the other shards."""
    paths = [directory / "file" for directory in create_cluster(cluster).values()]

    def create_snapshot(name):
        for path in paths:
            path.write_text(name)
        cluster.run_exnode("snapshot", "create", name, "--mount", cluster.mounts[0])

    create_snapshot("first")
    for path in paths:
        path.write_text("overwritten")
    time.sleep(1)
    cluster.stop_processes(SURVIVOR_NAME)
    create_snapshot("lost")
    lose_and_recover_shard(cluster)
    create_snapshot("later")
    names = [row["name"] for row in cluster.query_json("snapshot", "list")["snapshots"]]
    assert names == ["first", "later"]
    for name in names:
        for index, path in enumerate(paths):
            copy = tmp_path / f"{name}{index}"
            cluster.run_exnode("snapshot", "restore", name, path, "--to", copy)
            assert copy.read_text() == name
