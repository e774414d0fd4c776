"""The archiver's backup restores every older file, also if it was migrated since (P6)."""

import itertools
import os
import re
import shutil
import threading
import time
from pathlib import Path

import pytest
from fault_support import LEASE_PERIOD, find_process, keep_killed, list_fragments, save_file
from support import MIB, generate_bytes, list_allocations, repeat_calls

from harness.backup import destroy_metadata, get_backup, wait_for_restore_point
from harness.cluster import migrate_paths, poll_status, run_exnode, wait_until
from harness.faults import copy_disk, erase_disk, restore_disk

ARCHIVER = "archiver0"
SHARD_COUNT = 3
SHARD_SHIFT = 48
OPTIONS = ("--lease-period", f"{LEASE_PERIOD}s", "--no-throttle", "--migrators", 1,
           "--meta-shards", SHARD_COUNT, "--depots", "ssd=3,capacity=9,archive=0")


@pytest.fixture
def cluster(start_cluster):
    running_cluster = start_cluster(*OPTIONS, "--archiver")
    wait_for_restore_point(running_cluster)
    return running_cluster


def write_files(cluster, prefix, file_count=6, size=MIB):
    """Return the inode number and bytes of new files, each in a directory of its own, by path."""
    files = {}
    for index in range(file_count):
        path = cluster.mounts[0] / prefix / str(index) / "file"
        path.parent.mkdir(parents=True)
        save_file(path, data := generate_bytes(size, f"{prefix}{index}"))
        files[path] = (path.stat().st_ino, data)
    return files


def list_ids(paths):
    return ({("inode", inode.stat().st_ino) for path in paths for inode in (path, path.parent)}
            | {("allocation", row["allocation"]) for path in paths for row in list_fragments(path)})


def check_files(cluster, files):
    assert [path for path, expected in files.items()
            if (path.stat().st_ino, path.read_bytes()) != expected] == []
    report = cluster.run_fsck()
    assert (report["missing_allocations"], report["namespace_errors"]) == (0, 0), report


def restore_cluster(cluster, *options):
    run_exnode("cluster", "restore", cluster.directory, *options)
    cluster.start()


def resume_reclamation(cluster, mode="--accept-data-loss"):
    """Return the number of bytes that the command says it deletes."""
    output = run_exnode("meta", "resume-reclamation", mode, "--mount", cluster.mounts[0]).stdout
    return int(re.match(r"Depots hold (\d+) bytes", output)[1])


def read_tree(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def expect_refusal(cluster, arguments, message):
    """Require that a command on a stopped cluster fails with `message`, and changes no file."""
    files = read_tree(cluster.directory / "data")
    result = run_exnode(*arguments, check=False)
    assert result.returncode in (1, 2) and message in result.stderr, result.stderr
    assert read_tree(cluster.directory / "data") == files


def flip_bit(path):
    with open(path, "r+b") as file:
        offset = path.stat().st_size // 2
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def rewrite_attribute(path, byte_count):
    """Add `byte_count` bytes to the change log of the shard of `path`; return the last value."""
    for index in range(byte_count // 60_000):
        os.setxattr(path, "user.value", value := generate_bytes(60_000, index))
    return value


def test_restore_after_all_metadata_is_destroyed_during_live_tiering(cluster):
    files = write_files(cluster, "old", file_count=12)
    mount = cluster.mounts[0]
    directories = [path.parent for path in files]
    for token in range(4):
        save_file(directories[0] / f"token{token}", b"token")
    policies = itertools.cycle(["capacity", "mirror"])
    locations = [itertools.pairwise(itertools.cycle(directories)) for _ in range(4)]
    save_times = []
    is_destroying = threading.Event()

    def migrate_files():
        migrate_paths(next(policies), mount / "old")

    def move_token(token):
        source, target = next(locations[token])
        (source / f"token{token}").rename(target / f"token{token}")

    def append_record():
        with open(mount / "old/log", "ab") as file:
            file.write(b"%08d" % len(save_times))
        save_times.append(time.monotonic())

    def tolerate_destruction(function, *arguments):
        def call_function():
            try:
                if not is_destroying.wait(0.001):
                    function(*arguments)
            except (OSError, RuntimeError):
                assert is_destroying.is_set()
        return call_function

    first_allocations = list_allocations(cluster, "ssd")
    with repeat_calls([tolerate_destruction(migrate_files), tolerate_destruction(append_record),
                       *(tolerate_destruction(move_token, token) for token in range(4))]):
        wait_until(lambda: first_allocations - list_allocations(cluster, "ssd")
                   and save_times and time.monotonic() > save_times[0] + 6,
                   60, "depots have deleted migrated segments")
        is_destroying.set()
        destruction_time = time.monotonic()
        destroy_metadata(cluster)
    restore_cluster(cluster)

    resume_reclamation(cluster)
    wait_until(lambda: cluster.get_health() == "ok" and not cluster.run_fsck()["orphan_bytes"],
               60, "the restored cluster is healthy and has deleted its orphans")
    check_files(cluster, files)
    log = (mount / "old/log").read_bytes()
    assert log == b"".join(b"%08d" % index for index in range(len(log) // 8))
    assert len(log) // 8 >= sum(save_time < destruction_time - 5 for save_time in save_times) > 0
    assert sorted(path.name for path in mount.rglob("token*")) == [f"token{n}" for n in range(4)]
    assert not (mount / "lost+found").exists()


def test_stopped_archiver_holds_space_and_its_restore_reuses_no_id(cluster):
    files = write_files(cluster, "old")
    sources = list_allocations(cluster, "ssd")
    wait_for_restore_point(cluster)
    cluster.kill_by_name(ARCHIVER)
    migrate_paths("capacity", cluster.mounts[0] / "old")
    lost_ids = list_ids(files)
    shutil.rmtree(cluster.mounts[0] / "old/0")
    wait_until(lambda: (backup := get_backup(cluster))["state"] == "lagging"
               and backup["held_bytes"] >= 18 * MIB, 60, "the status shows the held bytes")
    assert cluster.get_health() == "warning"
    assert cluster.sum_metric("exnode_meta_backup_age_seconds", role="meta") > SHARD_COUNT * 4
    assert sources <= list_allocations(cluster, "ssd")
    lost_ids |= list_ids(write_files(cluster, "lost"))

    destroy_metadata(cluster)
    restore_cluster(cluster)
    check_files(cluster, files)
    assert not (cluster.mounts[0] / "lost").exists()
    assert resume_reclamation(cluster, "--dry-run") >= (9 + 18) * MIB
    assert len(poll_status(cluster.mounts[0])["rolled_back_shards"]) == SHARD_COUNT
    new_files = write_files(cluster, "new")
    assert not list_ids(new_files) & lost_ids

    # The archiver continues with the restored cluster, without a second copy.
    wait_for_restore_point(cluster)
    assert cluster.read_logs(ARCHIVER).count("copying all records") == SHARD_COUNT
    destroy_metadata(cluster)
    restore_cluster(cluster)
    check_files(cluster, files | new_files)


def test_backup_follows_failovers_restarts_and_new_shards(cluster):
    files = write_files(cluster, "first")
    with keep_killed(cluster, [cluster.find_leader(0)]):
        files |= write_files(cluster, "second")
        wait_for_restore_point(cluster)
    cluster.kill_by_name(ARCHIVER)
    files |= write_files(cluster, "third")
    cluster.kill_processes(cluster.list_processes(role="meta"))
    cluster.start()
    run_exnode("meta", "shards", SHARD_COUNT + 1, "--mount", cluster.mounts[0])
    wait_until(lambda: poll_status(cluster.mounts[0]).get("shards") == SHARD_COUNT + 1, 60,
               "the new shard exists")
    files |= write_files(cluster, "fourth", file_count=20, size=1000)
    wait_for_restore_point(cluster)
    assert cluster.read_logs(ARCHIVER).count("copying all records") == SHARD_COUNT + 1

    destroy_metadata(cluster)
    restore_cluster(cluster)
    check_files(cluster, files)


def test_restore_of_each_node_fences_a_surviving_replica(cluster):
    files = write_files(cluster, "old")
    cluster.stop_processes(ARCHIVER)
    write_files(cluster, "lost")
    archive = cluster.get_data_directory(ARCHIVER)
    cluster.stop()
    cluster.start_process("meta2")
    erase_disk(find_process(cluster, "meta0"))
    result = run_exnode("meta", "restore", cluster.get_config_path("meta0"), "--from", archive,
                        check=False)
    assert result.returncode == 1 and "stop all metadata nodes" in result.stderr
    cluster.stop()

    for name in ("meta0", "meta1"):
        erase_disk(find_process(cluster, name))
        run_exnode("meta", "restore", cluster.get_config_path(name), "--from", archive)
    cluster.start()
    check_files(cluster, files)
    assert not (cluster.mounts[0] / "lost").exists()
    wait_until(lambda: len(find_process(cluster, "meta2")["fenced_shards"]) == SHARD_COUNT, 30,
               "the surviving replicas are fenced")
    with keep_killed(cluster, [node := find_process(cluster, "meta2")]):
        erase_disk(node)
    wait_until(lambda: len(find_process(cluster, "meta2")["voter_of"]) == SHARD_COUNT, 30,
               "the emptied node votes")


def test_restore_of_a_lost_shard_keeps_the_later_changes_of_the_others(start_cluster):
    cluster = start_cluster(*OPTIONS, "--archiver", "--meta-nodes", 5)
    files = write_files(cluster, "old")
    wait_for_restore_point(cluster)
    cluster.stop_processes(ARCHIVER)
    migrate_paths("capacity", cluster.mounts[0] / "old")
    for path, (inode, _) in list(files.items()):
        if inode >> SHARD_SHIFT != 1:
            save_file(path, b"later")
            files[path] = (inode, b"later")
    nodes = [node for node in cluster.list_processes(role="meta") if 1 in node["voter_of"]]
    survivors = [node for node in cluster.list_processes(role="meta") if 1 not in node["voter_of"]]
    assert sorted(node["voter_of"] for node in survivors) == [[0], [2]]
    cluster.stop()

    for node in survivors:
        run_exnode("meta", "recover", node["config"], "--accept-data-loss")
    for node in nodes:
        erase_disk(node)
        arguments = ["meta", "restore", node["config"], "--from",
                     cluster.get_data_directory(ARCHIVER), "--shards"]
        expect_refusal(cluster, [*arguments, "1,7"], "no shard 7")
        run_exnode(*arguments, "1")
    cluster.start()
    check_files(cluster, files)
    assert 1 in poll_status(cluster.mounts[0])["rolled_back_shards"]
    wait_for_restore_point(cluster)


def test_hold_limit_marks_the_backup_outdated_before_space_is_freed(cluster):
    cluster.add_setting([ARCHIVER], 'hold_limit = "5s"')
    write_files(cluster, "old")
    sources = list_allocations(cluster, "ssd")
    cluster.stop_processes(ARCHIVER)
    migrate_paths("capacity", cluster.mounts[0] / "old")
    wait_until(lambda: sources - list_allocations(cluster, "ssd"), 60, "a depot frees space")
    assert get_backup(cluster)["state"] == "outdated"
    wait_until(lambda: cluster.sum_metric("exnode_meta_backup_outdated", role="meta"), 10,
               "the metric shows the outdated backup")
    wait_until(lambda: not sources & list_allocations(cluster, "ssd"), 60, "all space is freed")

    destroy_metadata(cluster)
    expect_refusal(cluster, ["cluster", "restore", cluster.directory], "hold_limit of 5s")
    restore_cluster(cluster, "--use-outdated")
    assert "those bytes include their only copy" in run_exnode(
        "meta", "resume-reclamation", "--dry-run", "--mount", cluster.mounts[0]).stdout


def test_held_space_fails_no_write_and_the_backup_recovers(start_cluster):
    cluster = start_cluster(*OPTIONS, "--archiver", "--depot-capacity", "128MiB")
    write_files(cluster, "old", file_count=1, size=104 * MIB)
    wait_for_restore_point(cluster)
    with keep_killed(cluster, [find_process(cluster, ARCHIVER)]):
        shutil.rmtree(cluster.mounts[0] / "old")
        wait_until(lambda: cluster.get_used_mib("ssd") == 0, 60, "the full tier is freed")
        assert "tier 'ssd' needed the space" in str(poll_status(cluster.mounts[0])["problems"])
        files = write_files(cluster, "new", file_count=1, size=64 * MIB)
    wait_for_restore_point(cluster)

    destroy_metadata(cluster)
    restore_cluster(cluster)
    check_files(cluster, files)


def test_archive_and_change_log_stay_bounded(cluster):
    files = write_files(cluster, "old")
    path = next(iter(files))
    archive = cluster.get_data_directory(ARCHIVER)
    rewrite_attribute(path, 24 * MIB)
    wait_for_restore_point(cluster)

    def get_archive_size():
        try:
            return sum(entry.stat().st_size for entry in archive.rglob("*"))
        except FileNotFoundError:
            return float("inf")

    wait_until(lambda: get_archive_size() < 3 * MIB, 60, "the changes are merged")

    cluster.add_setting([ARCHIVER], 'change_log_limit = "1MiB"')
    with keep_killed(cluster, [find_process(cluster, ARCHIVER)]):
        value = rewrite_attribute(path, 2 * MIB)
        wait_until(lambda: get_backup(cluster)["unarchived_bytes"] < MIB, 30,
                   "the shard has discarded its change log")
    wait_for_restore_point(cluster)
    assert cluster.read_logs(ARCHIVER).count("copying all records") == SHARD_COUNT + 1

    destroy_metadata(cluster)
    restore_cluster(cluster)
    check_files(cluster, files)
    assert os.getxattr(path, "user.value") == value


def test_corrupt_archive_is_refused_by_restore_and_replaced_by_the_archiver(cluster):
    files = write_files(cluster, "old")
    archive = cluster.get_data_directory(ARCHIVER)
    flip_bit(next(archive.glob("*/1/*.changes")))
    wait_until(lambda: cluster.sum_metric("exnode_archiver_damaged_shards_total", name=ARCHIVER),
               60, "the running archiver has found the damage")
    value = rewrite_attribute(cluster.mounts[0], 5 * MIB // 4)
    wait_until(lambda: b".checkpoint" in (archive / "restore_point").read_bytes(), 60,
               "shard 0 has a checkpoint")
    wait_for_restore_point(cluster)
    cluster.stop()
    assert "is intact" in run_exnode("archiver", "verify", archive).stdout

    manifest = (archive / "restore_point").read_bytes()
    for path, contents in read_tree(archive).items():
        if not contents or path.name.encode() not in manifest + b"restore_point":
            continue
        for damage_file in (flip_bit, lambda path: os.truncate(path, 1), Path.unlink):
            damage_file(path)
            result = run_exnode("archiver", "verify", archive, check=False)
            assert result.returncode == 1 and path.name in result.stderr, (path, result.stderr)
            if damage_file is flip_bit:
                expect_refusal(cluster, ["cluster", "restore", cluster.directory], path.name)
            path.write_bytes(contents)

    for pattern in ("*.sst", "restore_point"):
        flip_bit(next(archive.rglob(pattern)))
        copy_count = cluster.read_logs(ARCHIVER).count("copying all records")
        cluster.start()
        wait_until(lambda: cluster.read_logs(ARCHIVER).count("copying all records") > copy_count,
                   60, "the restarted archiver has found the damage")
        wait_for_restore_point(cluster)
        cluster.stop_processes(ARCHIVER)
        run_exnode("archiver", "verify", archive)
    destroy_metadata(cluster)
    restore_cluster(cluster)
    check_files(cluster, files)
    assert os.getxattr(cluster.mounts[0], "user.value") == value


def roll_back_migration(cluster, copy_directory):
    """Copy the metadata, migrate `old`, and start on the copy; return the last attribute value."""
    cluster.stop()
    nodes = cluster.list_processes(role="meta")
    for node in nodes:
        copy_disk(node, copy_directory / node["name"])
    cluster.start()
    sources = list_allocations(cluster, "ssd")
    migrate_paths("capacity", cluster.mounts[0] / "old")
    value = rewrite_attribute(cluster.mounts[0], 2 * MIB)  # A restore then reads a checkpoint.
    wait_until(lambda: not sources & list_allocations(cluster, "ssd"), 60, "the sources are freed")
    cluster.stop()

    for node in nodes:
        restore_disk(node, copy_directory / node["name"])
    cluster.start()
    return value


@pytest.mark.xfail(reason="PB5: the copy names bytes that depots have deleted", strict=True,
                   raises=OSError)
def test_copy_without_an_archiver_keeps_files_that_were_migrated_later(start_cluster, tmp_path):
    cluster = start_cluster(*OPTIONS)
    files = write_files(cluster, "old")
    roll_back_migration(cluster, tmp_path)
    wait_until(lambda: poll_status(cluster.mounts[0])["rolled_back_shards"], 30, "a rollback shows")
    assert resume_reclamation(cluster, "--dry-run") >= 9 * MIB
    check_files(cluster, files)


def test_archiver_keeps_its_backup_when_the_cluster_starts_on_an_older_copy(cluster, tmp_path):
    files = write_files(cluster, "old")
    nodes = cluster.list_processes(role="meta")
    value = roll_back_migration(cluster, tmp_path)
    wait_until(lambda: "the archive has changes that the shard has lost"
               in cluster.read_logs(ARCHIVER), 30, "the shards refuse the archiver")
    assert resume_reclamation(cluster, "--dry-run") >= 9 * MIB
    cluster.stop()
    restore_cluster(cluster)
    check_files(cluster, files)
    assert os.getxattr(cluster.mounts[0], "user.value") == value
    assert len(list(cluster.directory.glob("data/meta?.before-restore-*/raft"))) == len(nodes)


def test_archiver_is_added_to_a_cluster_and_detached(start_cluster):
    cluster = start_cluster(*OPTIONS)
    write_files(cluster, "old")
    assert get_backup(cluster)["state"] == "none"
    assert re.search(r"backup +none", run_exnode("status", "--mount", cluster.mounts[0]).stdout)
    assert "--archiver" in run_exnode("cluster", "restore", cluster.directory, check=False).stderr
    cluster.start_all("--archiver")
    wait_for_restore_point(cluster)
    cluster.stop_processes(ARCHIVER)
    shutil.rmtree(cluster.mounts[0] / "old")
    wait_until(lambda: get_backup(cluster)["held_bytes"], 30, "space is held")

    assert ARCHIVER in run_exnode("archiver", "detach", "--mount", cluster.mounts[0]).stdout
    wait_until(lambda: not list_allocations(cluster, "ssd"), 30, "the held space is freed")
    assert (get_backup(cluster)["state"], cluster.get_health()) == ("none", "ok")
    cluster.stop()
    expect_refusal(cluster, ["cluster", "restore", cluster.directory], "was detached")


def test_invalid_input_changes_nothing(cluster, tmp_path):
    archive = cluster.get_data_directory(ARCHIVER)
    config_path = cluster.get_config_path("meta0")
    for arguments, message in [(["cluster", "restore", cluster.directory], "is running"),
                               (["meta", "restore", config_path, "--from", archive],
                                "stop the archiver")]:
        result = run_exnode(*arguments, check=False)
        assert result.returncode == 1 and message in result.stderr, result.stderr
    cluster.stop()

    def edit_config(name, old_text, new_text):
        text = cluster.get_config_path(name).read_text()
        assert re.search(old_text, text)
        path = cluster.get_config_path(name).with_name(f"edited{next(edit_counter)}.toml")
        path.write_text(re.sub(old_text, new_text, text, count=1))
        return path

    edit_counter = itertools.count()
    erase_disk(find_process(cluster, "meta1"))
    for arguments, message in [
        (["cluster", "restore", tmp_path], "holds no cluster"),
        (["meta", "restore", config_path], "--from is required"),
        (["meta", "restore", config_path, "--from", tmp_path], "holds no backup"),
        (["meta", "restore", config_path, "--from", tmp_path / "absent"], "No such file"),
        (["meta", "restore", config_path, "--from", archive], "is not empty"),
        (["meta", "restore", edit_config("meta1", "node_id = 2", "node_id = 9"), "--from", archive],
         "no metadata node 'meta1' with node_id=9"),
        (["archiver"], "--config is required"),
        (["archiver", "--config", edit_config(ARCHIVER, "^", "hold_limit = '1s'\n")], "hold_limit"),
        (["archiver", "--config", edit_config(ARCHIVER, "data_dir.*", "")], "data_dir"),
        (["archiver", "--config", edit_config(ARCHIVER, "credentials_dir.*",
                                              "credentials_dir = '../meta0'")], "meta"),
    ]:
        expect_refusal(cluster, arguments, message)
