"""Namespace operations that span shards, on two mounts, while metadata nodes fail."""

import errno
import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import wait_until


def test_each_item_has_one_name_after_renames_through_leader_crashes(cluster):
    directory_names = [f"directory{index}" for index in range(8)]
    for name in directory_names:
        (cluster.mounts[0] / name).mkdir()
    should_stop = threading.Event()
    rename_counts = [0] * 8

    def move_item(index):
        """Keep renaming one file or directory, through alternating mounts; return its parent."""
        generator = random.Random(index)
        parent = directory_names[0]
        path = cluster.mounts[0] / parent / str(index)
        path.mkdir() if index % 2 else path.touch()
        while not should_stop.is_set():
            mount = generator.choice(cluster.mounts)
            target = generator.choice(directory_names)
            os.rename(mount / parent / str(index), mount / target / str(index))
            parent = target
            rename_counts[index] += 1
        return parent

    def wait_for_progress():
        previous = list(rename_counts)
        wait_until(lambda: any(future.done() for future in futures)
                   or all(count >= old + 20
                          for count, old in zip(rename_counts, previous)),
                   60, "every item was renamed again")

    with ThreadPoolExecutor(len(rename_counts)) as executor:
        futures = [executor.submit(move_item, index) for index in range(len(rename_counts))]
        try:
            for shard in range(3):
                wait_for_progress()
                leader = cluster.find_leader(shard)
                cluster.kill_processes([leader])
                wait_for_progress()
                cluster.start_processes([leader])
        finally:
            should_stop.set()
        expected = {f"{future.result()}/{index}" for index, future in enumerate(futures)}
    for mount in cluster.mounts:
        assert {str(path.relative_to(mount)) for path in mount.glob("*/*")} == expected
    assert cluster.run_fsck()["namespace_errors"] == 0


def test_opposing_directory_renames_on_two_mounts_form_no_cycle(directories):
    def try_rename(source, target):
        try:
            os.rename(source, target)
        except OSError as error:
            assert error.errno in (errno.ENOENT, errno.EINVAL)
            return False
        return True

    with ThreadPoolExecutor(2) as executor:
        for index in range(50):
            left, right = f"left{index}", f"right{index}"
            (directories[0] / left).mkdir()
            (directories[0] / right).mkdir()
            results = executor.map(try_rename, [directories[0] / left, directories[1] / right],
                                   [directories[0] / right / "x", directories[1] / left / "x"])
            assert sorted(results) == [False, True]
    assert len(list(directories[1].glob("*/x"))) == 50
