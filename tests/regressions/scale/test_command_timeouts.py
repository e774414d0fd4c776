"""NO9: commands end within 5 minutes while a shard other than 0 has no majority."""

import pytest

from support import TIMEOUT_EXIT_CODE, create_directory_on_shard, make_depot_option, run_workers

COMMANDS = ["key rotate --grace-period 0", "project create lab lab", "trash enable lab"]


@pytest.mark.scale
@pytest.mark.hard_timeout(400)
@pytest.mark.parametrize("stopped_count", [
    pytest.param(2, id="shard_unavailable"), pytest.param(1, id="control_shards_available")])
def test_commands_time_out(cluster, stopped_count):
    cluster.create("--no-throttle", "--meta-nodes=5", "--depot-capacity=128MiB",
                   make_depot_option(3))
    create_directory_on_shard(cluster.mounts[0], "lab", 0)
    names = [node["name"] for node in cluster.list_processes(role="meta")
             if 0 not in node["voter_of"]]
    cluster.stop_processes(*names[:stopped_count])
    results = run_workers(
        lambda index: cluster.run_exnode(*COMMANDS[index].split(), check=False, timeout=320),
        len(COMMANDS))
    assert [command for command, result in zip(COMMANDS, results)
            if result.returncode == TIMEOUT_EXIT_CODE] == []
    assert [result.returncode for result in results] == [stopped_count - 1] * len(COMMANDS)
