"""VC3: a user whom both the old ACL and the new mode admit must never get EACCES."""

import multiprocessing
import os
import time

import pytest

from small_cluster import create_small_cluster
from support import (USER_ID, capture_error, create_directory, run_command, start_workers,
                     switch_user)

WORKER_COUNT = 3


@pytest.mark.parametrize("changing_mount", [0, 1])
def test_user_whom_both_states_admit_can_search(cluster, changing_mount):
    mounts = create_small_cluster(cluster)
    failed_rounds = []
    for index in range(30):
        path = create_directory(mounts[changing_mount] / str(index))
        (path / "file").touch()
        run_command("setfacl", "--set", f"u::rwx,u:{USER_ID}:rwx,g::-,o::-", path)
        barrier, is_finished = multiprocessing.Barrier(WORKER_COUNT + 1), multiprocessing.Event()

        def repeat_search(_):
            switch_user(USER_ID)
            errors = set()
            barrier.wait()
            while not is_finished.is_set():
                errors.add(capture_error(os.stat, mounts[0] / path.name / "file"))
            return errors

        collect_results = start_workers(repeat_search, WORKER_COUNT)
        barrier.wait()
        run_command("setfacl", "--set", "u::rwx,g::rwx,o::rwx", path)
        time.sleep(0.02)
        is_finished.set()
        if errors := set.union(*collect_results()) - {None}:
            failed_rounds.append(errors)
    assert failed_rounds == [], f"{len(failed_rounds)} of 30 rounds: {failed_rounds[:1]}"
