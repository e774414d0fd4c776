"""Lease renewal frees only what is released (P5), and fsck reports what depots really hold."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

from fault_support import keep_killed, save_file
from harness.cluster import get_exnode, migrate_paths, wait_until
from support import MIB, generate_bytes, list_allocations

LEASE_PERIOD = 5
ERROR_COUNTS = ["missing_allocations", "degraded_segments", "lost_segments", "namespace_errors"]


def count_errors(report):
    return {name: report[name] for name in ERROR_COUNTS if report[name]}


def list_fragments(path):
    return [fragment for segment in get_exnode(path)["segments"]
            for fragment in segment["fragments"]]


def test_space_of_a_deleted_file_returns_within_a_lease_period(cluster):
    path = cluster.mounts[0] / "file"
    path.write_bytes(generate_bytes(20 * MIB, seed=1))
    assert list_allocations(cluster, "ssd")
    path.unlink()
    wait_until(lambda: not list_allocations(cluster, "ssd"), LEASE_PERIOD, "the depots are empty")


def test_metadata_outage_of_three_lease_periods_frees_nothing(cluster):
    expected = generate_bytes(3 * MIB, seed=1)
    (cluster.mounts[0] / "file").write_bytes(expected)
    allocations = list_allocations(cluster, "ssd")
    nodes = cluster.list_processes(role="meta")
    cluster.kill_processes(nodes)
    time.sleep(3 * LEASE_PERIOD)
    cluster.start_processes(nodes)
    assert (cluster.mounts[1] / "file").read_bytes() == expected
    time.sleep(LEASE_PERIOD)
    assert list_allocations(cluster, "ssd") == allocations
    assert count_errors(cluster.run_fsck()) == {}


def test_old_disk_loses_its_leftovers_and_is_repaired(start_cluster, tmp_path):
    cluster = start_cluster("--lease-period", "5s", "--no-throttle",
                            "--depots", "ssd=3,capacity=9,archive=14")
    [depot, *_] = cluster.list_processes(tier="ssd")
    migrators = cluster.list_processes(role="migrator")
    old_path, new_path = cluster.mounts[0] / "old", cluster.mounts[0] / "new"
    old_path.write_bytes(generate_bytes(20 * MIB, seed=1))
    shutil.copytree(depot["data_dir"], tmp_path / "disk")
    old_path.unlink()
    wait_until(lambda: not list_allocations(cluster, "ssd"), 30, "the old file is reclaimed")
    new_path.write_bytes(generate_bytes(20 * MIB, seed=2))
    segment_count = len(get_exnode(new_path)["segments"])

    cluster.kill_processes([depot, *migrators])
    shutil.rmtree(depot["data_dir"])
    shutil.copytree(tmp_path / "disk", depot["data_dir"])
    cluster.start_processes([depot])
    wait_until(lambda: not cluster.run_fsck()["unreachable_depots"], 30, "the depot is up")
    report = cluster.run_fsck()
    assert count_errors(report) == {"missing_allocations": segment_count,
                                    "degraded_segments": segment_count}
    assert [file["path"] for file in report["damaged_files"]] == ["/new"]

    cluster.start_processes(migrators)
    wait_until(lambda: not count_errors(cluster.run_fsck()), 30, "the fragments are rebuilt")
    referenced = {fragment["allocation"] for fragment in list_fragments(new_path)}
    wait_until(lambda: list_allocations(cluster, "ssd") == referenced, LEASE_PERIOD,
               "the leftovers are gone")


def test_depot_that_missed_a_deletion_frees_the_space_on_its_return(cluster):
    path = cluster.mounts[0] / "file"
    path.write_bytes(generate_bytes(20 * MIB, seed=1))
    [depot] = cluster.list_processes(name=list_fragments(path)[0]["depot"])
    cluster.kill_processes([depot])
    report = cluster.run_fsck()
    assert report["unreachable_depots"] == [depot["name"]]
    assert report["unreachable_allocations"] == report["degraded_segments"] > 0
    assert report["missing_allocations"] == 0

    path.unlink()
    time.sleep(LEASE_PERIOD)
    allocations = Path(depot["data_dir"]) / "allocations"
    assert os.listdir(allocations)
    cluster.start_processes([depot])
    wait_until(lambda: not os.listdir(allocations), LEASE_PERIOD, "the leftovers are gone")
    assert cluster.run_fsck()["orphan_bytes"] == 0


def test_load_causes_no_false_damage(cluster):
    stop = Event()
    root = cluster.mounts[1] / "tree"
    root.mkdir()

    def rewrite_files(directory):
        directory.mkdir()
        data = generate_bytes(2 * MIB, seed=1)
        count = 0
        while not stop.is_set():
            (directory / str(count % 8)).write_bytes(data[:1 << count % 22])
            count += 1
        return count

    def migrate_repeatedly():
        while not stop.is_set():
            for policy in ["capacity", "archive", "mirror"]:
                migrate_paths(policy, root)

    with ThreadPoolExecutor(5) as pool:
        writers = [pool.submit(rewrite_files, root / str(index)) for index in range(4)]
        migration = pool.submit(migrate_repeatedly)
        try:
            deadline = time.monotonic() + 2 * LEASE_PERIOD
            while time.monotonic() < deadline:
                assert count_errors(cluster.run_fsck()) == {}
        finally:
            stop.set()
        assert all(writer.result() > 8 for writer in writers)
        migration.result()
    assert cluster.sum_metric("exnode_depot_reported_damage_total", role="depot") == 0
    assert cluster.sum_metric("exnode_depot_renewal_requests_total", role="depot") > 0
    time.sleep(LEASE_PERIOD)
    wait_until(lambda: cluster.run_fsck()["orphan_allocations"] == 0, LEASE_PERIOD,
               "no orphan remains")


def test_fsck_counts_released_allocations_until_they_are_deleted(start_cluster):
    cluster = start_cluster("--no-throttle", "--meta-shards", 16,
                            "--depots", "ssd=3,capacity=0,archive=0")
    path = cluster.mounts[0] / "file"
    save_file(path, generate_bytes(20 * MIB, seed=1))
    allocations = sorted(fragment["allocation"] for fragment in list_fragments(path))
    # A depot deletes nothing while it cannot write shard_positions, so no deletion races with fsck.
    position_directory = cluster.directory / "positions"
    depots = cluster.list_processes(role="depot")
    with keep_killed(cluster, depots):
        for depot in depots:
            position_path = Path(depot["data_dir"], "shard_positions")
            position_path.unlink(missing_ok=True)
            position_path.symlink_to(position_directory / depot["name"])

    path.unlink()
    wait_until(lambda: sorted(cluster.run_fsck()["orphans"]) == allocations, 60,
               "fsck lists the file's allocations as orphans")
    report = cluster.run_fsck()
    assert (report["orphan_allocations"], report["orphan_bytes"]) == (len(allocations), 60 * MIB)

    position_directory.mkdir()
    wait_until(lambda: not list_allocations(cluster, "ssd"), 20, "the depots are empty")
    report = cluster.run_fsck()
    assert (report["orphan_allocations"], report["orphan_bytes"], report["orphans"]) == (0, 0, [])


def test_fsck_notices_a_file_that_vanished_under_a_running_depot(cluster):
    path = cluster.mounts[0] / "file"
    path.write_bytes(generate_bytes(20 * MIB, seed=1))
    cluster.kill_processes(cluster.list_processes(role="migrator"))
    fragment = list_fragments(path)[0]
    [depot] = cluster.list_processes(name=fragment["depot"])
    (Path(depot["data_dir"]) / "allocations" / f"{fragment['allocation']:016x}").unlink()
    assert count_errors(cluster.run_fsck()) == {"missing_allocations": 1, "degraded_segments": 1}


def test_fsck_lists_every_file_of_a_lost_pack(start_cluster):
    cluster = start_cluster("--depots", "ssd=3,capacity=0,archive=0", "--no-throttle")
    paths = [cluster.mounts[0] / str(index) for index in range(1100)]
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda path: path.write_bytes(b"x"), paths))
    cluster.kill_processes(cluster.list_processes(role="depot"))
    assert {file["path"] for file in cluster.run_fsck()["damaged_files"] if file["unreadable"]} == \
        {f"/{path.name}" for path in paths}
