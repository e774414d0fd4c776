"""An outage of one shard that begins while the namespace repair runs."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import (check_precondition, create_directory_on_shard, format_result,
                     make_depot_option, run_command, wait_until)

# With 5 nodes, these are the replicas of shard 0.
LOST_NAMES, SURVIVOR_NAME = ("meta0", "meta1"), "meta2"
# Without this node and LOST_NAMES, shard 1 has no majority, and HEALTHY_SHARD has one.
FAILING_NAME, HEALTHY_SHARD = "meta3", 2
# The repair restores the name of each one whose inode is on another shard, which prolongs it.
LOST_DIRECTORY_COUNT = 1000


@pytest.mark.xfail(reason="V6: only a finished repair ends the freeze", strict=False)
def test_healthy_shard_changes_names_after_repair_is_interrupted(cluster):
    cluster.create("--no-throttle", "--meta-nodes=5", "--meta-shards=3", "--migrators=0",
                   make_depot_option(ssd=3))
    directory = create_directory_on_shard(cluster.mounts[0], "healthy", HEALTHY_SHARD)
    for name in ("linked", "unlinked", "renamed"):
        (directory / name).touch()
    time.sleep(1)
    cluster.stop_processes(SURVIVOR_NAME)
    for index in range(LOST_DIRECTORY_COUNT):
        (cluster.mounts[0] / f"lost{index}").mkdir()
    cluster.stop_processes("mount0")
    cluster.kill_processes(*LOST_NAMES)
    cluster.run_exnode("meta", "recover", cluster.get_config_path(SURVIVOR_NAME), "--shards", 0,
                       "--accept-data-loss")
    failing_pid = cluster.list_processes()[FAILING_NAME]["pid"]

    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.start_process, SURVIVOR_NAME)
        check_precondition(
            wait_until(lambda: "repair: STEP_" in cluster.read_logs(SURVIVOR_NAME), 60, 0.005),
            "the repair made no change")
        os.kill(failing_pid, signal.SIGKILL)
    cluster.start_process("mount0")
    run_command("touch", directory / "created")
    check_precondition("repaired the namespace" not in cluster.read_logs(SURVIVOR_NAME),
                       "the repair ended before the outage")

    commands = [("link", directory / "linked", directory / "link"),
                ("unlink", directory / "unlinked"),
                ("mv", "-T", directory / "renamed", directory / "new_name")]
    results = {command[0]: run_command(*command, timeout=4, check=False) for command in commands}
    cluster.start_process(FAILING_NAME)
    failures = {name: format_result(result) for name, result in results.items()
                if result.returncode != 0}
    assert not failures, f"{failures=}"
