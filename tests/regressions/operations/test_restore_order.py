"""J60: a restore that has one of a mount's calls has its earlier calls on other shards too."""

import itertools
import multiprocessing
import os

from backups import ARCHIVER, destroy_metadata, restore_cluster, wait_for_restore_point
from support import create_directory, get_shard, make_depot_option, start_workers

# The archiver cuts 16 shards at a time, so the cuts of the last ones follow that of the first.
SHARD_COUNT = 48


def test_restore_keeps_a_prefix_of_a_mounts_calls(cluster):
    cluster.create("--no-throttle", "--archiver", "--migrators=0", "--meta-nodes=1",
                   f"--meta-shards={SHARD_COUNT}", make_depot_option(3), lease_seconds=120)
    paths = (create_directory(cluster.mounts[0] / str(index)) for index in itertools.count())
    directories = [cluster.mounts[0], next(path for path in paths if get_shard(path) >= 40)]
    is_finished = multiprocessing.Event()

    def count_up(_):
        for count in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count(1)):
            for directory in directories:
                os.setxattr(directory, "user.count", b"%d" % count)

    for directory in directories:
        os.setxattr(directory, "user.count", b"0")
    collect_results = start_workers(count_up, 1)
    wait_for_restore_point(cluster, 90)
    cluster.kill_by_name(ARCHIVER)
    is_finished.set()
    collect_results()
    destroy_metadata(cluster)
    restore_cluster(cluster)
    first_count, last_count = (int(os.getxattr(path, "user.count")) for path in directories)
    assert first_count - last_count in (0, 1)
