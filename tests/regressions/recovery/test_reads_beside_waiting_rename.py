"""ND3: a rename between shards that waits for the witnesses must not block reads."""

import multiprocessing
import os
import time

import pytest

from small_cluster import (DEPOT_NAMES, create_small_cluster, try_start_processes,
                           wait_for_witnesses)
from support import call_with_timeout, create_directory_on_shard


@pytest.mark.parametrize("target_shard", [pytest.param(1, id="other_shard"),
                                          pytest.param(0, id="control")])
def test_reads_work_while_changes_wait(cluster, target_shard):
    """A node and all witnesses are down. The runbook says that reads still work."""
    mount, other_mount = create_small_cluster(cluster, shard_count=2)
    wait_for_witnesses(cluster)
    source = create_directory_on_shard(mount, "source", 0)
    target = create_directory_on_shard(mount, "target", target_shard)
    cluster.kill_by_name("meta2")
    for directory in source, target:
        (directory / "file").touch()
    time.sleep(1)
    cluster.kill_by_name(*DEPOT_NAMES)
    renamer = multiprocessing.Process(target=os.rename, args=(source / "file", target / "new"))
    renamer.start()
    time.sleep(2)
    names = call_with_timeout(lambda: os.listdir(other_mount / "source"), 10)
    try_start_processes(cluster, *DEPOT_NAMES)
    renamer.join(60)
    assert names is not None, "the listing of the source directory blocked for 10 s"
    assert renamer.exitcode == 0
    assert os.listdir(other_mount / "source") == []
    assert sorted(os.listdir(other_mount / "target")) == ["file", "new"]
