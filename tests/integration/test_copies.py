"""Cached copies: `exnode prefetch`, `exnode evict` and the rules that cache files."""

import os
from pathlib import Path

import pytest
from fault_support import find_process, keep_killed, save_file
from health_support import set_config
from support import (CODINGS, MIB, check_small_files, generate_bytes, get_codings, get_identity,
                     list_allocations, repeat_calls, write_small_files)

from harness.backup import destroy_metadata, wait_for_restore_point
from harness.cluster import get_exnode, poll_status, run_exnode, run_exnode_json, wait_until
from harness.faults import pause_processes

OPTIONS = ("--mounts", 2, "--lease-period", "5s", "--no-throttle", "--migrators", 1,
           "--meta-shards", 2, "--depots", "ssd=4,capacity=9,archive=0")
# A whole number of stripes of `capacity`, so that no byte is staged on `ssd`.
FILE_SIZE = 6 * MIB


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(*OPTIONS)


def create_cold_file(path, size=FILE_SIZE):
    path.touch()
    run_exnode("policy", "set", path, "capacity")
    save_file(path, data := generate_bytes(size, path.name))
    run_exnode("migrate", path, "--policy", "capacity", "--wait")
    return data


def create_cached_file(path, size=FILE_SIZE):
    data = create_cold_file(path, size)
    assert run_exnode_json("prefetch", path, "--wait")["bytes"] == size
    return data


def get_cached_bytes(path):
    return (get_exnode(path)["cached_copy"] or {"bytes": 0})["bytes"]


def get_copy_depot(cluster, path):
    return find_process(cluster, get_exnode(path)["cached_copy"]["depots"][0])


def wait_for_empty_cache(cluster):
    wait_until(lambda: not list_allocations(cluster, "ssd"), 60, "`ssd` holds no allocation", 0.2)


def get_copied_bytes(cluster):
    return cluster.sum_metric("exnode_migrator_copied_bytes_total", role="migrator")


def apply_rules(cluster, text):
    path = cluster.directory / "rules.toml"
    path.write_text(text)
    run_exnode("rules", "apply", path, "--mount", cluster.mounts[0])


def check_cluster_is_healthy(cluster):
    report = cluster.run_fsck()
    assert [report[name] for name in ("missing_allocations", "degraded_segments",
                                      "namespace_errors")] == [0, 0, 0]


def test_reads_use_the_copy_and_eviction_moves_no_byte(cluster):
    path = cluster.mounts[0] / "file"
    data = create_cold_file(path)
    identity, layout = get_identity(path), get_exnode(path)
    run_exnode("prefetch", path, "--for", "3d", "--wait")
    exnode = get_exnode(path)
    assert exnode["cached_copy"]["complete"]
    assert 71 * 3600 < exnode["cached_copy"]["expires_in_seconds"] <= 72 * 3600
    assert {**exnode, "cached_copy": None} == layout and get_identity(path) == identity
    assert "cached copy" in run_exnode("show", path).stdout
    with pause_processes(cluster.list_processes(tier="capacity")):
        assert (cluster.mounts[1] / "file").read_bytes() == data

    copied_bytes = get_copied_bytes(cluster)
    run_exnode("evict", path)
    wait_for_empty_cache(cluster)
    assert get_exnode(path)["cached_copy"] is None
    assert (cluster.mounts[1] / "file").read_bytes() == data
    assert get_copied_bytes(cluster) == copied_bytes


def test_mount_that_has_read_the_file_earlier_uses_its_new_copy(cluster):
    path = cluster.mounts[0] / "file"
    data = create_cold_file(path)

    def read_directly():
        with open(os.open(cluster.mounts[1] / "file", os.O_RDONLY | os.O_DIRECT), "rb") as file:
            return file.read()

    assert read_directly() == data
    run_exnode("prefetch", path, "--wait")
    initial_bytes = cluster.sum_metric("exnode_depot_bytes_total", tier="ssd")

    def has_read_copy():
        assert read_directly() == data
        return cluster.sum_metric("exnode_depot_bytes_total", tier="ssd") > initial_bytes

    wait_until(has_read_copy, 90, "the mount reads the copy", 0.2)


def test_changes_drop_their_ranges_for_open_handles(directories):
    path = directories[0] / "file"
    data = bytearray(create_cached_file(path))
    with open(path, "r+b", buffering=0) as writer, open(directories[1] / "file", "rb") as reader:
        def check_file(expected_cached_bytes):
            os.fsync(writer.fileno())
            for handle in reader, writer:
                assert os.pread(handle.fileno(), 2 * FILE_SIZE, 0) == data
            assert get_cached_bytes(path) == expected_cached_bytes

        check_file(FILE_SIZE)
        data[MIB:MIB + 5000] = bytes(range(250)) * 20
        os.pwrite(writer.fileno(), data[MIB:MIB + 5000], MIB)
        check_file(FILE_SIZE - 5000)
        writer.truncate(2 * MIB)
        writer.truncate(FILE_SIZE)
        data[2 * MIB:] = bytes(FILE_SIZE - 2 * MIB)
        check_file(2 * MIB - 5000)


def test_tree_is_prefetched_and_expires(cluster):
    tree = cluster.mounts[0] / "tree"
    tree.mkdir()
    files = write_small_files(tree / "small", 600)
    (tree / "empty").touch()
    (tree / "link").symlink_to("absent")
    assert run_exnode_json("prefetch", tree, "--recursive")["skipped_files"] == 601
    run_exnode("migrate", tree, "--policy", "capacity", "--recursive", "--wait")
    wait_for_empty_cache(cluster)
    report = run_exnode_json("prefetch", f"{tree}/", "--recursive", "--wait")
    assert (report["files"], report["bytes"]) == (601, sum(map(len, files.values())))
    with pause_processes(cluster.list_processes(tier="capacity")):
        check_small_files({cluster.mounts[1] / path.relative_to(cluster.mounts[0]): data
                           for path, data in files.items()})
    assert run_exnode_json("evict", tree, "--recursive")["files"] == 601
    run_exnode("prefetch", tree, "--recursive", "--for", "1s")
    wait_until(lambda: get_exnode(next(iter(files)))["cached_copy"] is None, 60, "a copy expires")
    wait_for_empty_cache(cluster)
    check_small_files(files)


@pytest.mark.parametrize("arguments, message", [
    (["prefetch", "."], "--recursive"), (["evict", "."], "--recursive"),
    (["prefetch", "pipe"], "not a regular file"), (["prefetch", "file", "--for", "0s"], "--for"),
    (["prefetch", "file", "--for", "400d"], "--for")])
def test_invalid_usage_is_explained(directories, arguments, message):
    (directories[0] / "file").touch()
    os.mkfifo(directories[0] / "pipe")
    result = run_exnode(*arguments, cwd=directories[0], check=False)
    assert result.returncode == 2 and message in result.stderr


def test_reads_fall_back_while_the_depot_of_a_copy_is_out(cluster):
    path = cluster.mounts[0] / "file"
    data = create_cached_file(path)
    depot = get_copy_depot(cluster, path)
    with pause_processes([depot]):
        assert (cluster.mounts[1] / "file").read_bytes() == data
    with keep_killed(cluster, [depot]):
        assert path.read_bytes() == data
        wait_until(lambda: get_cached_bytes(path) == 0, 60, "the depot of the copy is down")
        assert get_exnode(path)["health"] == "ok"
        check_cluster_is_healthy(cluster)


@pytest.mark.parametrize("fault", ["corruption", "deletion", "drain"])
def test_lost_copy_is_replaced_without_an_error(cluster, fault):
    path = cluster.mounts[0] / "file"
    data = create_cached_file(path)
    depot = get_copy_depot(cluster, path)
    copies = [copy for copy in (Path(depot["data_dir"]) / "allocations").rglob("*")
              if copy.is_file()]
    if fault == "drain":
        run_exnode("depot", "drain", depot["name"], "--mount", cluster.mounts[0])
    else:
        cluster.stop_processes(depot["name"])
        for copy in copies:
            if fault == "deletion":
                copy.unlink()
                continue
            with open(copy, "r+b") as file:
                os.pwrite(file.fileno(), b"corrupt", copy.stat().st_size // 2)
        cluster.start_process(depot["name"])

    def is_replaced():
        assert (cluster.mounts[1] / "file").read_bytes() == data
        allocations = list_allocations(cluster, "ssd")
        return (allocations and allocations.isdisjoint(int(copy.name, 16) for copy in copies)
                and get_cached_bytes(path) == FILE_SIZE)

    wait_until(is_replaced, 90, "the file has a new copy", 0.2)
    check_cluster_is_healthy(cluster)
    assert get_exnode(path)["health"] == "ok"


def test_snapshot_trash_quota_and_restore_ignore_copies(start_cluster):
    cluster = start_cluster(*OPTIONS, "--archiver")
    directory = cluster.mounts[0] / "directory"
    directory.mkdir()
    path = directory / "file"
    data = create_cold_file(path)
    cluster.run_exnode("quota", "set", "--user", os.getuid(), "--tier", "ssd", "--bytes", "1MB")
    usage = cluster.query_json("usage")
    run_exnode("prefetch", path, "--wait")
    assert cluster.query_json("usage") == usage
    run_exnode("policy", "set", directory, "capacity")
    cluster.run_exnode("snapshot", "create", "before")
    with open(path, "r+b") as file:
        file.write(b"changed")
    run_exnode("prefetch", path, "--wait")
    cluster.run_exnode("snapshot", "restore", "before", path, "--to", directory / "old")
    assert (directory / "old").read_bytes() == data
    run_exnode("trash", "enable", directory, "--keep", "1d")
    path.unlink()
    run_exnode("trash", "restore", path)

    wait_for_restore_point(cluster)
    destroy_metadata(cluster)
    run_exnode("cluster", "restore", cluster.directory)
    cluster.start()
    assert path.read_bytes() == b"changed" + data[7:]
    assert get_cached_bytes(path) == FILE_SIZE


def test_backup_does_not_hold_dropped_copies(start_cluster):
    cluster = start_cluster(*OPTIONS, "--archiver")
    path = cluster.mounts[0] / "file"
    data = create_cached_file(path)
    wait_for_restore_point(cluster)
    cluster.kill_by_name("archiver0")
    run_exnode("evict", path)
    wait_for_empty_cache(cluster)
    destroy_metadata(cluster)
    run_exnode("cluster", "restore", cluster.directory)
    cluster.start()
    assert get_exnode(path)["cached_copy"] is not None
    assert path.read_bytes() == data
    check_cluster_is_healthy(cluster)


def test_rules_keep_a_copy_of_a_file_while_it_is_read(cluster):
    path, unread_path = cluster.mounts[0] / "read", cluster.mounts[0] / "unread"
    for new_path in path, unread_path:
        save_file(new_path, data := generate_bytes(MIB, 1))

    def check_file():
        assert (cluster.mounts[1] / "read").read_bytes() == data

    with repeat_calls([check_file]):
        apply_rules(cluster, 'keep_copy_for = "4s"\n'
                             '[[rule]]\nname = "cold"\nunmodified_for = "1s"\npolicy = "capacity"')
        wait_until(lambda: get_codings(path) == get_codings(unread_path) == {CODINGS["capacity"]},
                   60, "the rule has cooled both files")
        assert (get_cached_bytes(path), get_cached_bytes(unread_path)) == (MIB, 0)
    wait_for_empty_cache(cluster)


def test_rule_action_caches_a_file_that_is_read(cluster):
    path = cluster.mounts[0] / "file"
    data = create_cold_file(path)
    apply_rules(cluster, 'scan_interval = "200ms"\n[[rule]]\nname = "hot"\ncache_for = "1h"')
    assert "cache for 1h" in cluster.run_exnode("rules", "status").stdout
    assert path.read_bytes() == data
    wait_until(lambda: get_cached_bytes(path) == FILE_SIZE, 60, "the rule has cached the file")
    assert get_codings(path) == {CODINGS["capacity"]}


@pytest.mark.parametrize("watermark", ["", '[[watermark]]\ntier = "ssd"\nhigh = "90%"\n'
                                           'low = "20%"\npolicy = "capacity"'],
                         ids=["without_rules", "with_watermark"])
def test_copies_yield_their_space_to_writes(cluster, watermark):
    depots = cluster.list_processes(tier="ssd")
    cluster.stop_processes(*(depot["name"] for depot in depots))
    for depot in depots:
        set_config(depot, capacity="32MiB")
        cluster.start_process(depot["name"])
    wait_until(lambda: poll_status(cluster.mounts[0])["health"] == "ok", 60, "the depots are up")
    cold_path, hot_path = cluster.mounts[0] / "cold", cluster.mounts[0] / "hot"
    data = create_cached_file(cold_path, 72 * MIB)
    if watermark:
        apply_rules(cluster, watermark)
    # Three copies of these bytes take 66% of the tier, of which cached copies have taken 56%.
    save_file(hot_path, generate_bytes(28 * MIB, 2))
    assert get_cached_bytes(cold_path) < 72 * MIB
    assert cold_path.read_bytes() == data
    wait_until(lambda: cluster.get_used_mib("ssd") < 110, 60, "the copies are freed")
    assert get_exnode(hot_path)["policy"] == "mirror"
