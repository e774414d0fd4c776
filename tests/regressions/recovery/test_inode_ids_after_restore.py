"""Inode numbers between the restore of a backup and the detection of its rollback."""

import os
import shutil

from support import create_directory, make_depot_option, run_workers


def test_restore_repeats_no_inode_number(cluster):
    cluster.create("--no-throttle", "--meta-nodes=1", "--meta-shards=1", make_depot_option(ssd=3))

    def create_files(file_count):
        def run_worker(worker_index):
            directory = create_directory(cluster.mounts[0] / str(worker_index))
            for index in range(file_count):
                os.mknod(directory / str(index))
            return {entry.inode() for entry in os.scandir(directory)}

        return set().union(*run_workers(run_worker, 16))

    data_directory = cluster.get_data_directory("meta0")
    cluster.stop()
    backup = shutil.copytree(data_directory, data_directory.with_suffix(".backup"))
    cluster.start_all()
    lost_numbers = create_files(2000)
    cluster.stop()
    shutil.rmtree(data_directory)
    backup.rename(data_directory)
    for name in ["meta0", "mount0"]:
        cluster.start_process(name)
    assert len(create_files(100) & lost_numbers) == 0
