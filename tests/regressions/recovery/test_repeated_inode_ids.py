"""J13: inode numbers after the restore of a copy whose lost future no depot has seen."""

import os

import pytest

from small_cluster import (DEPOT_NAMES, copy_data_directories, create_small_cluster,
                           restore_data_directories, resume_processes, suspend_processes)
from support import create_directory, run_workers


@pytest.mark.parametrize("are_depots_down", [pytest.param(True, id="depots_down"),
                                             pytest.param(False, id="control")])
def test_restore_repeats_no_inode_number(cluster, are_depots_down):
    """No file that is created after a restore has the number of a file that the restore lost."""
    [mount] = create_small_cluster(cluster, "--meta-nodes=1", mount_count=1)

    def create_files(file_count):
        def run_worker(worker_index):
            directory = create_directory(mount / str(worker_index))
            for index in range(file_count):
                os.mknod(directory / str(index))
            return {entry.inode() for entry in os.scandir(directory)}

        return set().union(*run_workers(run_worker, 16))

    (mount / "file").touch()
    if are_depots_down:
        cluster.stop_processes(*DEPOT_NAMES)
    pid = cluster.get_processes()["meta0"]["pid"]
    suspend_processes(pid)
    copy_data_directories(cluster, "meta0")
    resume_processes(pid)
    lost_numbers = create_files(2000)
    cluster.stop()
    restore_data_directories(cluster, "meta0")
    cluster.start_all()
    repeated_count = len(create_files(100) & lost_numbers)
    assert repeated_count == 0, f"{repeated_count} of 1,600 new files have a lost file's number"
