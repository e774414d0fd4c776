"""Ways in which comparable systems have lost data."""

import itertools
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from fault_support import (LEASE_PERIOD, SMALL_CLUSTER, corrupt_fragment, find_process,
                           get_allocation_path, keep_killed, list_fragments, restart_processes,
                           run_load, save_file, wait_until_healed)
from support import MIB, generate_bytes, get_codings, get_identity, list_allocations

from harness.cluster import migrate_paths, run_exnode, wait_until
from harness.faults import erase_disk, get_source_address, pause_processes

DATA = generate_bytes(6 * MIB, 1)
# Every capacity depot is a target of every conversion, and one migrator does all the work.
CONVERSION_CLUSTER = (*SMALL_CLUSTER[:-1], "ssd=4,capacity=9,archive=0", "--migrators", 1)


def count_stored_bytes(cluster, tier, ignored_allocations=()):
    total = 0
    for path in cluster.directory.glob(f"data/{tier}-*/allocations/*"):
        try:
            total += 0 if int(path.name, 16) in ignored_allocations else path.stat().st_size
        except FileNotFoundError:
            pass
    return total


def cut_off_from_metadata(cluster, process):
    return cluster.partition_network([process], cluster.list_processes(role="meta"))


@contextmanager
def hold_conversion_at_its_first_read(cluster, path):
    """Start converting `path` to 6+3; the migrator has its order but cannot read the source."""
    restart_processes(cluster, role="migrator")  # So that it has no connection to a source.
    [migrator] = cluster.list_processes(role="migrator")
    sources = cluster.list_processes(tier="ssd")

    def is_connecting():
        return subprocess.check_output(
            ["ss", "-Htn", "state", "syn-sent", "src", get_source_address(migrator["name"])])

    with cluster.partition_network([migrator], sources):
        run_exnode("migrate", path, "--policy", "capacity")
        wait_until(is_connecting, 30, "the migrator connects to a source")
        time.sleep(0.3)  # It asks for its reservation at the same time.
        yield migrator


@contextmanager
def hold_conversion_before_its_swap(cluster, path):
    """Start converting `path`; the migrator stores all fragments but cannot commit them."""
    earlier_allocations = list_allocations(cluster, "capacity")
    with ExitStack() as stack:
        with hold_conversion_at_its_first_read(cluster, path) as migrator:
            stack.enter_context(cut_off_from_metadata(cluster, migrator))
        wait_until(lambda: count_stored_bytes(cluster, "capacity", earlier_allocations)
                   >= len(DATA) * 9 // 6, 30, "all fragments are stored")
        time.sleep(0.2)
        yield migrator


def test_writer_pauses_between_storing_and_committing_for_two_lease_periods(start_faulty_cluster,
                                                                            tmp_path):
    cluster = start_faulty_cluster(*SMALL_CLUSTER)
    mount = find_process(cluster, "mount0")
    save_file(cluster.mounts[0] / "first", b"makes the mount prefetch reservations")
    time.sleep(0.3)
    earlier_allocations = list_allocations(cluster, "ssd")
    (tmp_path / "data").write_bytes(DATA)
    with ExitStack() as stack:
        with cluster.partition_network([mount], cluster.list_processes(tier="ssd")):
            writer = subprocess.Popen(["dd", f"if={tmp_path}/data", f"of={cluster.mounts[0]}/file",
                                       "bs=1M", "conv=fsync"])
            wait_until(lambda: cluster.sum_metric("exnode_client_dirty_bytes", name="mount0")
                       >= len(DATA), 30, "the mount has buffered the file")
            stack.enter_context(cut_off_from_metadata(cluster, mount))
        wait_until(lambda: count_stored_bytes(cluster, "ssd", earlier_allocations) >= 3 * len(DATA),
                   30, "all copies are stored")
        time.sleep(0.2)
        with pause_processes([mount]):
            time.sleep(2 * LEASE_PERIOD)
            assert list_allocations(cluster, "ssd") <= earlier_allocations
            assert writer.poll() is None
    assert writer.wait(timeout=60) == 0
    assert (cluster.mounts[1] / "file").read_bytes() == DATA
    wait_until_healed(cluster)


def test_migrator_pauses_between_storing_and_committing_for_two_lease_periods(start_faulty_cluster):
    cluster = start_faulty_cluster(*CONVERSION_CLUSTER)
    path = cluster.mounts[0] / "file"
    save_file(path, DATA)
    with hold_conversion_before_its_swap(cluster, path) as migrator, pause_processes([migrator]):
        time.sleep(2 * LEASE_PERIOD)
        assert not list_allocations(cluster, "capacity")
        assert get_codings(path) == {(1, 2)}
    migrate_paths("capacity", path)
    wait_until(lambda: not list_allocations(cluster, "ssd"), 30, "the source is reclaimed")
    assert (cluster.mounts[1] / "file").read_bytes() == DATA
    wait_until_healed(cluster)


def test_metadata_down_for_three_lease_periods_frees_nothing_referenced(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    paths = [cluster.mounts[0] / name for name in ["mirror", "capacity"]]
    for path in paths:
        save_file(path, DATA)
        migrate_paths(path.name, path)
    allocation_paths = [get_allocation_path(cluster, fragment)
                        for path in paths for fragment in list_fragments(path)]
    with run_load(cluster, policies=[]):
        with keep_killed(cluster, cluster.list_processes(role="meta")):
            # A restart makes the depots forget what the shards had confirmed.
            restart_processes(cluster, room="a", role="depot")
            time.sleep(3 * LEASE_PERIOD)
        time.sleep(LEASE_PERIOD)
    assert all(map(Path.exists, allocation_paths))
    assert all((cluster.mounts[1] / path.name).read_bytes() == DATA for path in paths)


@pytest.mark.parametrize("step", ["reserve", "append", "sync", "swap", "release"])
def test_target_depot_fails_at_each_step_and_the_source_outlives_the_commit(start_faulty_cluster,
                                                                            step):
    cluster = start_faulty_cluster(*CONVERSION_CLUSTER)
    path = cluster.mounts[0] / "file"
    save_file(path, DATA)
    identity = get_identity(path)
    source_paths = [get_allocation_path(cluster, fragment) for fragment in list_fragments(path)]
    target = find_process(cluster, "capacity-0")

    if step == "reserve":
        cluster.cut_power([target])
        run_exnode("migrate", path, "--policy", "capacity")
    elif step == "append":
        with hold_conversion_at_its_first_read(cluster, path):
            cluster.cut_power([target])
    elif step == "sync":
        with cluster.fail_data_syncs([target]):
            run_exnode("migrate", path, "--policy", "capacity")
            wait_until(lambda: cluster.count_failed_syncs(target), 30, "a sync fails")
            cluster.cut_power([target])
    elif step == "swap":
        with hold_conversion_before_its_swap(cluster, path):
            cluster.cut_power([target])
    else:
        migrate_paths("capacity", path)
        cluster.cut_power([target])

    deadline = time.monotonic() + LEASE_PERIOD / 2
    while time.monotonic() < deadline:
        is_source_intact = all(map(Path.exists, source_paths))
        is_committed = get_codings(path) == {(6, 3)}
        assert is_source_intact or is_committed
        assert step in ("swap", "release") or not is_committed
        time.sleep(0.1)
    assert (cluster.mounts[1] / "file").read_bytes() == DATA

    cluster.start_processes([target])
    migrate_paths("capacity", path)
    wait_until(lambda: not any(map(Path.exists, source_paths)), 30, "the source is reclaimed")
    wait_until_healed(cluster)
    # With three others dead, the read needs the target's fragment.
    cluster.kill_processes(cluster.list_processes(tier="capacity")[1:4])
    restart_processes(cluster, role="mount")
    assert path.read_bytes() == DATA
    assert get_identity(path)[:-1] == identity[:-1]  # The reads changed atime.


def test_source_depot_down_during_a_swap_returns_and_its_leftovers_go(start_faulty_cluster):
    cluster = start_faulty_cluster(*CONVERSION_CLUSTER)
    path = cluster.mounts[0] / "file"
    save_file(path, DATA)
    first_copy, *other_copies = list_fragments(path)
    source = find_process(cluster, first_copy["depot"])
    with hold_conversion_before_its_swap(cluster, path):
        cluster.kill_processes([source])
    migrate_paths("capacity", path)
    wait_until(lambda: not any(get_allocation_path(cluster, copy).exists()
                               for copy in other_copies), 30, "the other copies are reclaimed")
    # New leaders remember no recent release, and the depot is declared lost meanwhile.
    restart_processes(cluster, role="meta")
    time.sleep(2 * LEASE_PERIOD)
    assert get_allocation_path(cluster, first_copy).exists()

    cluster.start_processes([source])
    wait_until(lambda: not list_allocations(cluster, "ssd"), LEASE_PERIOD, "the leftovers are gone")
    assert (cluster.mounts[1] / "file").read_bytes() == DATA
    wait_until_healed(cluster)


def mix_bits(value):
    """The SplitMix64 finalizer, as in src/common/hash.h."""
    for shift, factor in (30, 0xbf58476d1ce4e5b9), (27, 0x94d049bb133111eb), (31, 1):
        value = (value ^ value >> shift) * factor % 2**64
    return value


def read_fragment(cluster, fragment):
    """Return the unmasked checksums and the data of each group in the file of `fragment`."""
    groups = []
    keys = itertools.count(mix_bits(fragment["allocation"]))
    with get_allocation_path(cluster, fragment).open("rb") as file:
        while checksum_block := file.read(4096):
            data = file.read(1024 * 4096)
            checksums = memoryview(checksum_block).cast("I")[:len(data) // 4096]
            groups.append(([value ^ mix_bits(next(keys)) % 2**32 for value in checksums], data))
    return groups


def test_repair_meets_timeouts_and_a_corrupt_survivor_and_stores_no_wrong_fragment(
        start_faulty_cluster):
    cluster = start_faulty_cluster(*SMALL_CLUSTER)
    path = cluster.mounts[0] / "file"
    save_file(path, DATA)
    migrate_paths("capacity", path)
    fragments = list_fragments(path)
    expected = [read_fragment(cluster, fragment) for fragment in fragments]
    lost, _, *silent = [find_process(cluster, fragment["depot"]) for fragment in fragments[:4]]

    # Five intact fragments answer, one too few. The cluster regards the silent depots as up.
    with cluster.partition_network(silent, cluster.list_processes(role="migrator")):
        corrupt_fragment(cluster, fragments[1])
        with keep_killed(cluster, [lost]):
            erase_disk(lost)
        wait_until(lambda: cluster.sum_metric("exnode_client_corrupt_reads_total", role="migrator"),
                   60, "repair has met the corrupt fragment")
        time.sleep(LEASE_PERIOD + 2)
        assert list_fragments(path)[0]["allocation"] == fragments[0]["allocation"]

    wait_until(lambda: not {row["allocation"] for row in fragments[:2]}
               & {row["allocation"] for row in list_fragments(path)}, 90, "both are replaced")
    wait_until_healed(cluster)
    assert [read_fragment(cluster, fragment) for fragment in list_fragments(path)] == expected


@pytest.mark.parametrize("is_mount_killed", [False, True])
def test_leader_dies_during_a_cross_shard_rename_and_exactly_one_name_exists(start_cluster,
                                                                             is_mount_killed):
    cluster = start_cluster(*SMALL_CLUSTER)
    root = cluster.mounts[0]
    directories = {}
    for index in range(64):
        (root / str(index)).mkdir()
        directories[(root / str(index)).stat().st_ino >> 48] = str(index)
    shards = sorted(directories)[-2:]
    first, second = [directories[shard] for shard in shards]
    names = [f"entry{index}" for index in range(16)]
    for name in names[::2]:
        (root / first / name).mkdir()
    for name in names[1::2]:
        save_file(root / first / name, name.encode())
    inodes = {name: (root / first / name).stat().st_ino for name in names}

    def rename_repeatedly(name, counts):
        parents = [first, second] if (root / first / name).exists() else [second, first]
        while not counts.get("stop"):
            os.rename(root / parents[0] / name, root / parents[1] / name)
            parents.reverse()
            counts[name] = counts.get(name, 0) + 1

    for shard in [*shards, 0]:  # Shard 0 serializes the renames of directories.
        counts = {}
        with ThreadPoolExecutor(len(names)) as executor:
            results = [executor.submit(rename_repeatedly, name, counts) for name in names]
            try:
                wait_until(lambda: len(counts) == len(names), 60, "every entry has moved")
                mounts = [find_process(cluster, "mount0")] if is_mount_killed else []
                cluster.kill_processes([cluster.find_leader(shard), *mounts])
            finally:
                counts["stop"] = True
        errors = [result.exception() for result in results if result.exception()]
        assert bool(errors) == is_mount_killed, errors
        cluster.start()

        def list_entries():
            return sorted((entry.name, entry.inode()) for parent in [first, second]
                          for entry in os.scandir(cluster.mounts[1] / parent))

        # Two listings are not atomic, and the shards may still be finishing a dead mount's rename.
        wait_until(lambda: list_entries() == list_entries() == sorted(inodes.items()),
                   30 if is_mount_killed else 0, "each entry has exactly one name")
        assert cluster.run_fsck()["namespace_errors"] == 0
