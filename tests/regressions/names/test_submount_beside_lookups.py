"""NL4: concurrent lookups after another mount's rename must keep the mounts below the directory."""

import multiprocessing
import os

import pytest

from support import check_precondition, libc, make_depot_option, run_command, start_workers

CLONE_NEWNS = 0x20000
RENAME_COUNT = 100


@pytest.mark.scale
@pytest.mark.parametrize("name_offsets", [pytest.param([0] * 8, id="old_name"),
                                          pytest.param([0, 1] * 4, id="both_names"),
                                          pytest.param([0], id="control")])
def test_lookups_keep_submount(cluster, name_offsets):
    """No name is used twice, and no call locks the parent exclusively, so this is not N8."""
    check_precondition(libc.unshare(CLONE_NEWNS) == 0, "unshare failed")
    run_command("mount", "--make-rprivate", "/")
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(ssd=3),
                   mount_count=2)
    observer, mover = cluster.mounts
    (mover / "0/volume").mkdir(parents=True)
    barrier = multiprocessing.Barrier(len(name_offsets) + 1)

    def look_up_names(worker_index):
        for index in range(RENAME_COUNT):
            barrier.wait()
            os.access(observer / str(index + name_offsets[worker_index]), os.F_OK)
            barrier.wait()

    start_workers(look_up_names, len(name_offsets))
    detach_count = 0
    for index in range(RENAME_COUNT):
        if not (observer / f"{index}/volume").is_mount():
            detach_count += index > 0
            run_command("mount", "-t", "tmpfs", "none", observer / f"{index}/volume")
        os.rename(mover / str(index), mover / str(index + 1))
        barrier.wait()
        barrier.wait()
    assert detach_count == 0, f"{detach_count} of {RENAME_COUNT} renames detached the submount"
