"""Jobs and rules re-encode packed segments as a whole, and every file keeps its bytes."""

import itertools
import mmap
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import get_exnode, migrate_paths, run_exnode, wait_until
from support import (CODINGS, check_small_files, generate_bytes, get_codings, get_identity,
                     list_allocations, list_segment_ids, repeat_calls, write_small_files)

# A stall of a shared disk would close the files' segment early, or end its wait for a rule's tasks.
pytestmark = pytest.mark.in_memory


@pytest.fixture
def packed_cluster(start_cluster):
    """Return a cluster and its small files, whose segment the restart has closed."""
    cluster = start_cluster("--mounts", 2, "--lease-period", "20s", "--no-throttle")
    files = write_small_files(cluster.mounts[0] / "tree")
    cluster.stop()
    cluster.start()
    return cluster, files


def test_job_swaps_whole_segment_beside_users(packed_cluster):
    cluster, files = packed_cluster
    paths = list(files)
    sample = paths[100::50]
    segment_ids, identities = list_segment_ids(sample), list(map(get_identity, sample))
    old_allocations = list_allocations(cluster, "ssd")
    check_small_files({path: files[path] for path in sample})  # Caches their old layouts.
    busy_paths = itertools.cycle(paths[:40])

    def change_file():
        path = next(busy_paths)
        files[path] = generate_bytes(len(files[path]), files[path][:8])
        moved_path = path.rename(cluster.mounts[0] / "tree" / "moved")
        with open(moved_path, "r+b") as file:
            file.write(files[path])
        path.hardlink_to(moved_path)
        moved_path.unlink()

    with repeat_calls([change_file]):
        assert migrate_paths("capacity", cluster.mounts[1] / "tree")["files"] == len(files)
    wait_until(lambda: not old_allocations & list_allocations(cluster, "ssd"), 30,
               "the old fragments are deleted")

    assert list_segment_ids(sample) & segment_ids
    assert all(get_codings(path) == {CODINGS["capacity"]} for path in sample)
    assert [identity[:-1] for identity in map(get_identity, sample)] == [
        identity[:-1] for identity in identities]  # The reads have changed the atime.
    check_small_files(files)
    assert cluster.run_fsck()["missing_allocations"] == 0


def test_reads_follow_swaps_and_survive_three_dead_depots(packed_cluster):
    cluster, files = packed_cluster
    # A heartbeat carries fewer hints than there are files, so some cached layouts become stale.
    reader_paths = [itertools.cycle(list(files)[start::3]) for start in range(3)]

    def read_from_depots(path):
        with (open(os.open(path, os.O_RDONLY | os.O_DIRECT), "rb", buffering=0) as file,
              mmap.mmap(-1, mmap.PAGESIZE) as buffer):
            length = file.readinto(buffer)
            assert buffer[:length] == files[path], path

    def read_all_files():
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(read_from_depots, files))

    read_all_files()
    old_allocations = list_allocations(cluster, "ssd")
    migrate_paths("archive", cluster.mounts[1] / "tree")
    wait_until(lambda: not old_allocations & list_allocations(cluster, "ssd"), 30,
               "the mirror's fragments are deleted")
    read_all_files()

    old_allocations = list_allocations(cluster, "archive")
    readers = [lambda paths=paths: read_from_depots(next(paths)) for paths in reader_paths]
    with repeat_calls(readers):
        migrate_paths("capacity", cluster.mounts[1] / "tree")
        wait_until(lambda: not old_allocations & list_allocations(cluster, "archive"), 30,
                   "the archive's fragments are deleted")
    cluster.kill_by_name(*cluster.list_fragment_depots(list(files)[-1])[:3])
    read_all_files()


def test_rule_swaps_whole_segment_and_then_half_of_it(packed_cluster):
    cluster, files = packed_cluster
    sample = list(files)[::55]
    segment_ids = list_segment_ids(sample)
    rules_path = cluster.directory / "rules.toml"

    def apply_rule(pattern, policy):
        rules_path.write_text(f'min_residence = "0s"\n[[rule]]\nname = "cool"\n'
                              f'pattern = "{pattern}"\npolicy = "{policy}"\n')
        run_exnode("rules", "apply", rules_path, "--mount", cluster.mounts[0])
        wait_until(lambda: all(get_codings(path) == {CODINGS[policy]}
                               for path in sample if path.match(pattern)),
                   60, f"the files have policy '{policy}'")

    apply_rule("*", "capacity")
    assert list_segment_ids(sample) & segment_ids
    apply_rule("*0", "archive")

    for path in sample:
        if not path.match("*0"):
            assert get_exnode(path)["policy"] == "capacity"
            assert get_codings(path) == {CODINGS["capacity"]}
    check_small_files(files)
