"""The visibility of a rename on a mount that has its own call on that name in progress."""

import collections
import os
import random
import threading
import time

from support import (capture_error, check_precondition, create_directory, make_depot_option,
                     run_workers)

DIRECTORY_COUNT = 1500
# Colliding renames wait for each other's kernel timeouts, for up to 275 ms.
WORKER_COUNT = 25


def count_outcomes(cluster, indexes):
    """Renames `job` on both mounts at once in the directories `indexes`."""
    barrier = threading.Barrier(2)

    def claim_jobs():
        for index in indexes:
            directory = cluster.mounts[0] / str(index)
            barrier.wait()
            time.sleep(random.uniform(0, 0.003))
            capture_error(os.rename, directory / "job", directory / "claimed0")
            barrier.wait()

    claimer = threading.Thread(target=claim_jobs, daemon=True)
    claimer.start()
    counts = collections.Counter()
    for index in indexes:
        paths = [f"{mount}/{index}/job" for mount in cluster.mounts]
        check_precondition(all(map(os.path.exists, paths)), f"paths={paths} do not exist")
        barrier.wait()
        if capture_error(os.rename, paths[1], f"{paths[1]}.claimed1") is None:
            counts["present" if os.path.exists(paths[0]) else "absent"] += 1
        barrier.wait()
    claimer.join()
    return counts


def test_old_name_is_absent_after_rename(cluster):
    """Once mount 1 has renamed `job`, stat on mount 0 does not find it."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    for index in range(DIRECTORY_COUNT):
        directory = create_directory(cluster.mounts[0] / str(index))
        (directory / "job").touch()
    counts = sum(run_workers(
        lambda worker: count_outcomes(cluster, range(worker, DIRECTORY_COUNT, WORKER_COUNT)),
        WORKER_COUNT), collections.Counter())
    check_precondition(counts["absent"] > 0, f"mount 1 won no rename: counts={counts}")
    assert counts["present"] == 0, f"counts={dict(counts)}"
