"""Repair, drain, rebalancing, compaction and full tiers, on real processes."""

import os
import random
import shutil
import time
from pathlib import Path

import pytest
from fault_support import keep_killed
from harness.cluster import get_exnode, migrate_paths, run_exnode, wait_until
from support import CODINGS, MIB, generate_bytes, get_codings, start_migration

REBUILT_BYTES = "exnode_migrator_rebuilt_bytes_total"
FAST_OPTIONS = ("--mounts", 2, "--lease-period", "5s", "--no-throttle")


def write_file(cluster, name, policy, size):
    """Write a file through the first mount, in the policy's own layout."""
    data = generate_bytes(size, size)
    path = cluster.mounts[0] / name
    path.write_bytes(data)
    migrate_paths(policy, path)
    return path, data


def list_depots(path):
    return [fragment["depot"] for segment in get_exnode(path)["segments"]
            for fragment in segment["fragments"]]


def find_processes(cluster, names):
    return [process for process in cluster.list_processes() if process["name"] in names]


def read_uncached(cluster, path):
    return (cluster.mounts[1] / path.name).read_bytes()


def is_healthy(cluster):
    report = cluster.run_fsck()
    return report["missing_allocations"] == report["degraded_segments"] == 0


def get_stored_bytes(cluster, tier):
    total = 0
    for depot in cluster.list_processes(tier=tier):
        for directory, _, names in os.walk(depot["data_dir"]):
            for name in names:
                try:
                    total += os.stat(Path(directory, name)).st_blocks * 512
                except FileNotFoundError:
                    pass  # Released meanwhile.
    return total


def test_lost_depots_are_rebuilt_so_that_as_many_more_may_fail(cluster):
    path, data = write_file(cluster, "file", "capacity", 40 * MIB + 123)
    lost_names = set(list_depots(path)[:3])

    cluster.kill_processes(find_processes(cluster, lost_names))
    wait_until(lambda: not lost_names & set(list_depots(path)), 60, "the fragments are rebuilt")
    cluster.kill_processes(find_processes(cluster, list_depots(path)[3:6]))

    assert read_uncached(cluster, path) == data


def test_short_outage_rebuilds_nothing(start_cluster):
    cluster = start_cluster("--lease-period", "20s", "--no-throttle")
    path, _ = write_file(cluster, "file", "capacity", 12 * MIB)
    depot_names = list_depots(path)
    depots = find_processes(cluster, depot_names[:2])

    cluster.kill_processes(depots)
    time.sleep(5)
    cluster.start_processes(depots)
    time.sleep(2)

    assert list_depots(path) == depot_names
    assert cluster.sum_metric(REBUILT_BYTES, role="migrator") == 0


def test_wiped_depot_is_rebuilt(cluster):
    files = [write_file(cluster, policy, policy, 12 * MIB + index)
             for index, policy in enumerate(CODINGS)]
    depots = find_processes(cluster, [list_depots(path)[0] for path, _ in files])

    cluster.kill_processes(depots)
    for depot in depots:
        shutil.rmtree(depot["data_dir"])
        os.mkdir(depot["data_dir"])
    cluster.start_processes(depots)

    wait_until(lambda: cluster.sum_metric(REBUILT_BYTES, role="migrator") > 0
               and is_healthy(cluster), 60, "the fragments are rebuilt")
    for path, data in files:
        assert read_uncached(cluster, path) == data


def test_gauges_report_lost_fragments_until_they_return(start_cluster):
    cluster = start_cluster("--depots", "ssd=3,capacity=0,archive=0", *FAST_OPTIONS)
    write_file(cluster, "file", "mirror", MIB)
    depots = cluster.list_processes(role="depot")

    def get_counts():
        return [cluster.sum_metric(f"exnode_meta_{state}_segments", role="meta")
                for state in ("degraded", "unavailable")]
    cluster.kill_processes(depots)
    wait_until(lambda: get_counts() == [1, 1], 60, "the segment counts as unavailable")
    cluster.start_processes(depots)
    wait_until(lambda: get_counts() == [0, 0], 60, "the segment counts as healthy")


def test_corrupt_fragment_is_replaced_after_a_read(cluster):
    path, data = write_file(cluster, "file", "capacity", 12 * MIB)
    [depot] = find_processes(cluster, list_depots(path)[:1])
    allocation = max((entry for entry in Path(depot["data_dir"]).rglob("*") if entry.is_file()),
                     key=lambda entry: entry.stat().st_size)
    position = allocation.read_bytes().index(data[8192:8256])
    with open(allocation, "r+b") as file:
        file.seek(position)
        file.write(bytes(64))
        os.fsync(file.fileno())

    assert read_uncached(cluster, path) == data
    wait_until(lambda: cluster.sum_metric(REBUILT_BYTES, role="migrator") > 0, 30,
               "the fragment is rebuilt")
    assert is_healthy(cluster)


def test_drained_depot_can_be_removed(cluster):
    path, data = write_file(cluster, "file", "archive", 40 * MIB)
    name = list_depots(path)[0]

    run_exnode("depot", "drain", name, cwd=cluster.mounts[0])
    # An empty fragment of a short segment has no allocation, so a drain does not move it.
    wait_until(lambda: all(fragment["depot"] != name or fragment["state"] == "empty"
                           for segment in get_exnode(path)["segments"]
                           for fragment in segment["fragments"]), 60, "the depot holds no fragment")
    cluster.kill_processes(find_processes(cluster, [name]))

    assert is_healthy(cluster)
    assert read_uncached(cluster, path) == data


def test_new_depots_receive_fragments(start_cluster):
    cluster = start_cluster(*FAST_OPTIONS, "--depots", "capacity=9")
    path, data = write_file(cluster, "file", "capacity", 300 * MIB)
    old_names = set(list_depots(path))

    run_exnode("cluster", "up", cluster.directory, "--depots", "capacity=11")

    wait_until(lambda: len(set(list_depots(path)) - old_names) == 2, 90,
               "both new depots hold fragments")
    assert read_uncached(cluster, path) == data


@pytest.mark.parametrize("are_migrators_running", [False, True])
def test_mostly_dead_packs_are_compacted(cluster, are_migrators_running):
    directory = cluster.mounts[0] / "packed"
    directory.mkdir()
    contents = {str(index): generate_bytes(64 * 1024, index) for index in range(640)}
    for name, data in contents.items():
        (directory / name).write_bytes(data)
    migrate_paths("capacity", directory)
    full_size = get_stored_bytes(cluster, "capacity")

    migrators = [] if are_migrators_running else cluster.list_processes(role="migrator")
    with keep_killed(cluster, migrators):
        for name in [name for name in contents if int(name) % 8]:
            (directory / name).unlink()
            del contents[name]

    # An eighth is live. The copy of a compaction during the deletion may stay half dead.
    max_share = 0.28 if are_migrators_running else 0.25
    wait_until(lambda: get_stored_bytes(cluster, "capacity") < full_size * max_share, 60,
               "the dead bytes are freed")
    for name, data in contents.items():
        assert (cluster.mounts[1] / "packed" / name).read_bytes() == data


def test_rewritten_file_is_defragmented(cluster):
    path, data = write_file(cluster, "file", "mirror", 16 * MIB)
    expected = bytearray(data)
    generator = random.Random(1)
    with open(path, "r+b", buffering=0) as file:
        for _ in range(2000):
            offset = generator.randrange(len(data) - 512)
            expected[offset:offset + 512] = block = generator.randbytes(512)
            os.pwrite(file.fileno(), block, offset)

    wait_until(lambda: len(get_exnode(path)["extents"]) < 200, 60, "the extents are merged")
    assert read_uncached(cluster, path) == expected


def test_tree_twice_the_free_space_is_recoded_on_its_tier(start_cluster):
    cluster = start_cluster(*FAST_OPTIONS, "--depots", "capacity=12", "--depot-capacity", "128MiB")
    run_exnode("policy", "create", "wide", "--coding", "8+3", "--tier", "capacity",
               cwd=cluster.mounts[0])
    directory = cluster.mounts[0] / "tree"
    directory.mkdir()
    run_exnode("policy", "set", directory, "capacity")
    # 1,080 MiB of the tier's 1,536 MiB.
    contents = [generate_bytes(24 * MIB, index) for index in range(30)]
    for index, data in enumerate(contents):
        (directory / str(index)).write_bytes(data)

    user_path, _ = write_file(cluster, "user", "capacity", 3 * MIB)
    log_length = len(cluster.read_logs("mount0"))
    migration = start_migration("wide", directory)
    deadline = time.monotonic() + 120
    while migration.poll() is None and time.monotonic() < deadline:
        user_path.write_bytes(contents[0][:3 * MIB])
        time.sleep(0.5)
    migration.kill()
    assert migration.wait() == 0, migration.stderr.read()
    assert "the depot is full" not in cluster.read_logs("mount0")[log_length:]

    for index, data in enumerate(contents):
        assert get_codings(directory / str(index)) == {(8, 3)}
        assert (cluster.mounts[1] / "tree" / str(index)).read_bytes() == data
