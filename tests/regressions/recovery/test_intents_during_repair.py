"""CN7: reads of the names of a rename that waits for a namespace repair."""

import os
import shutil
import threading
import time

import pytest

from membership import SMALL_CLUSTER_OPTIONS
from support import (check_precondition, create_directory_on_shard, measure_seconds,
                     wait_until, write_synced_file)

MAX_READ_SECONDS = 3


@pytest.mark.parametrize("target_shard", [
    pytest.param(1, id="rename_between_shards"),
    pytest.param(0, id="control_rename_within_shard"),
])
def test_waiting_rename_delays_no_read(cluster, target_shard):
    """While a repair is pending, renames wait, but another mount's reads go on."""
    cluster.create(*SMALL_CLUSTER_OPTIONS, "--meta-shards=3", mount_count=2)
    first, second = cluster.mounts
    source_directory = create_directory_on_shard(first, "source", 0)
    target_directory = create_directory_on_shard(first, "target", target_shard)
    write_synced_file(source_directory / "file", b"content")
    # The repair cannot start until shard 2 is recovered too. On a large namespace it is that slow.
    cluster.kill_by_name("meta2")
    time.sleep(1)
    cluster.kill_by_name("meta1")
    cluster.stop_processes("meta0")
    for name in ("meta1", "meta2"):
        shutil.rmtree(cluster.get_data_directory(name))
    cluster.run_exnode("meta", "recover", cluster.get_config_path("meta0"), "--shards=0,1",
                       "--accept-data-loss")
    cluster.start_process("meta0")
    check_precondition(
        wait_until(lambda: cluster.get_processes()["meta0"]["leader_of"] == [0, 1], 20),
        "meta0 does not lead shards 0 and 1")
    directory = second / source_directory.name
    os.listdir(directory)
    renamer = threading.Thread(target=os.rename, daemon=True,
                               args=(source_directory / "file", target_directory / "file"))
    renamer.start()
    durations = []
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        durations.append(measure_seconds(os.listdir, directory))
        durations.append(measure_seconds((directory / "file").read_bytes))
        time.sleep(0.1)
    check_precondition(renamer.is_alive(), "the rename has not waited for the repair")
    assert max(durations) < MAX_READ_SECONDS, (
        f"the longest of {len(durations)} reads took {max(durations):.1f} s")
