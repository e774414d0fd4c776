"""J11: a path search that overlaps the removal of an ACL, while another caller reads that ACL."""

import multiprocessing
import os
import time

import pytest

from small_cluster import create_small_cluster
from support import (USER_ID, capture_error, create_directory, get_worker_cpu, run_command,
                     start_workers, switch_user)

ROUND_COUNT = 80
OWNER_ID = USER_ID + 1


@pytest.mark.parametrize("reader_id", [pytest.param(0, id="root"),
                                       pytest.param(OWNER_ID, id="owner"),
                                       pytest.param(USER_ID + 2, id="control_other_user")])
def test_user_whom_both_states_deny_cannot_search_directory(cluster, reader_id):
    """The directory's ACL denies USER_ID, and so does the mode 0700 that replaces the ACL."""
    [mount] = create_small_cluster(cluster, mount_count=1)
    permitted_rounds = []
    for round_index in range(ROUND_COUNT):
        path = create_directory(mount / str(round_index), OWNER_ID)
        (path / "file").write_text("secret")
        run_command("setfacl", "--set", f"u::rwx,u:{USER_ID}:-,g::rx,o::rx", path)
        descriptor = os.open(path, os.O_RDONLY)
        barrier = multiprocessing.Barrier(3)
        is_stopped = multiprocessing.Value("b", lock=False)

        def read_file():
            file = os.open("file", os.O_RDONLY, dir_fd=descriptor)
            os.read(file, 6)
            os.close(file)

        def repeat_call(index):
            is_denied_user = index == 0
            switch_user(USER_ID if is_denied_user else reader_id)
            barrier.wait()
            # A process with the lowest priority, which needs no privilege, wakes late.
            os.sched_setaffinity(0, [get_worker_cpu()])
            if is_denied_user:
                os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
            errors = set()
            while not is_stopped.value:
                if is_denied_user:
                    errors.add(capture_error(read_file))
                else:
                    capture_error(os.getxattr, descriptor, "system.posix_acl_access")
            return errors

        collect_results = start_workers(repeat_call, 2)
        barrier.wait()
        time.sleep(0.03)
        run_command("setfacl", "--set", "u::rwx,g::-,o::-", path)
        time.sleep(0.03)
        is_stopped.value = True
        if None in collect_results()[0]:
            permitted_rounds.append(round_index)
        os.close(descriptor)
    assert not permitted_rounds, (
        f"the user read the file in {len(permitted_rounds)} of {ROUND_COUNT} rounds")
