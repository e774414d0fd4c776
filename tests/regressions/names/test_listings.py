"""Directory listings while another mount adds entries."""

import multiprocessing
import os
import time

from support import make_depot_option, run_workers


def test_listed_name_can_be_looked_up(cluster):
    """`stat` finds a name that `readdir` has returned and that nobody has removed."""
    cluster.create(make_depot_option(4), "--no-throttle", mount_count=2)
    barrier = multiprocessing.Barrier(2)

    def run_worker(index):
        missing_count = 0
        for number in range(200):
            directory = cluster.mounts[index] / str(number)
            if index == 0:
                directory.mkdir()
                barrier.wait()
                time.sleep(0.003)
                os.mknod(directory / "file")
            else:
                barrier.wait()
                os.path.exists(directory / "file")
                while not os.listdir(directory):
                    pass
                missing_count += not os.path.exists(f"{directory}/file")
        return missing_count

    assert run_workers(run_worker, 2)[1] == 0
