"""The visibility of a rename on a mount that has its own call on that name in progress."""

import collections
import multiprocessing
import os
import random
import threading
import time

import pytest

from support import (capture_error, check_precondition, create_directory, create_directory_on_shard,
                     make_depot_option, run_workers, start_workers)

DIRECTORY_COUNT = 1500


@pytest.mark.hard_timeout(600)  # Its 1,500 rounds take as long as the CPUs allow.
def test_old_name_is_absent_after_rename(cluster):
    """Once mount 1 has renamed `job`, stat on mount 0 does not find it."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    for index in range(DIRECTORY_COUNT):
        directory = create_directory(cluster.mounts[0] / str(index))
        (directory / "job").touch()
    barrier = multiprocessing.Barrier(2)

    def claim_jobs(_):
        for index in range(DIRECTORY_COUNT):
            directory = cluster.mounts[0] / str(index)
            barrier.wait()
            time.sleep(random.uniform(0, 0.003))
            capture_error(os.rename, directory / "job", directory / "claimed0")
            barrier.wait()

    collect_results = start_workers(claim_jobs, 1)
    counts = collections.Counter()
    for index in range(DIRECTORY_COUNT):
        paths = [f"{mount}/{index}/job" for mount in cluster.mounts]
        check_precondition(all(map(os.path.exists, paths)), f"paths={paths} do not exist")
        barrier.wait()
        if capture_error(os.rename, paths[1], f"{paths[1]}.claimed1") is None:
            counts["present" if os.path.exists(paths[0]) else "absent"] += 1
        barrier.wait()
    collect_results()
    check_precondition(counts["absent"] > 0, f"mount 1 won no rename: counts={counts}")
    assert counts["present"] == 0, f"counts={dict(counts)}"


@pytest.mark.parametrize("target_shard", [0, 1])
def test_losing_mount_sees_rename_between_directories(cluster, target_shard):
    """Each rename holds the directory lock that the other's revocation of `job` would need."""
    cluster.create("--no-throttle", "--meta-shards=2", make_depot_option(ssd=4), mount_count=2)
    names = []
    for index in range(100):
        source = create_directory_on_shard(cluster.mounts[0], f"source{index}", 0)
        target = create_directory_on_shard(cluster.mounts[0], f"target{index}", target_shard)
        (source / "job").touch()
        names.append((source.name, target.name))
    barrier = multiprocessing.Barrier(2)

    def claim_jobs(worker):
        outcomes = []
        for directories in names:
            paths, other_paths = ([cluster.mounts[index] / name / "job" for name in directories]
                                  for index in (worker, 1 - worker))
            check_precondition(list(map(os.path.exists, paths)) == [True, False], f"{paths=}")
            barrier.wait()
            if capture_error(os.rename, *paths) is None:
                outcomes.append(list(map(os.path.exists, other_paths)))
        return outcomes

    assert sum(run_workers(claim_jobs, 2), []) == [[False, True]] * len(names)


def test_rename_of_just_replaced_file_shows_replacement(cluster):
    """Mount 1's kernel moves its entry of the old `job`, while the shard renames the new one."""
    cluster.create("--no-throttle", "--meta-shards=1", make_depot_option(ssd=4), mount_count=2)
    pair_count, round_count = 8, 50
    barriers = [multiprocessing.Barrier(2) for _ in range(pair_count)]

    def publish_job(directory, barrier):
        create_directory(create_directory(directory) / "claimed")
        (directory / "job").symlink_to("old")
        (directory / "next").symlink_to("new")
        barrier.wait()
        barrier.wait()
        os.rename(directory / "next", directory / "job")
        barrier.wait()
        return os.lstat(directory / "claimed/job").st_ino

    def claim_job(directory, barrier):
        source, target = f"{directory}/job", f"{directory}/claimed/job"
        barrier.wait()
        check_precondition(os.path.lexists(source) and not os.path.lexists(target), f"{source=}")
        barrier.wait()
        time.sleep(random.uniform(0, 0.005))
        # This call takes the directory's lock next, and so delays the invalidation of `target`.
        creator = threading.Timer(0.002, os.mknod, [f"{target}.other"])
        creator.start()
        os.rename(source, target)
        inode = os.lstat(target).st_ino
        creator.join()
        barrier.wait()
        return inode

    def run_rounds(worker):
        pair, mount = divmod(worker, 2)
        return [(publish_job, claim_job)[mount](cluster.mounts[mount] / f"{pair}-{index}",
                                                barriers[pair]) for index in range(round_count)]

    inodes = run_workers(run_rounds, 2 * pair_count)
    assert inodes[0::2] == inodes[1::2]
