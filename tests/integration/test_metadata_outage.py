"""Commands name the cause, and do not hang, while shards have no majority."""

import json
import subprocess
import time

from fault_support import find_process

from harness.cluster import BIN_DIRECTORY, run_exnode, wait_until
from harness.faults import pause_processes

CLUSTER_OPTIONS = ("--no-throttle", "--migrators", 1, "--depots", "ssd=3,capacity=0,archive=0")
# A request to a mount waits 300 s for its shard.
COMMAND_TIMEOUT = 30
CACHE_LEASE_EXPIRY_SECONDS = 2
OUTAGE_SECONDS = 12  # Exceeds the timeout of `status`.


def prepare_command(directory, *arguments):
    """Enter `directory` now, and return a process that runs exnode once its input is closed."""
    return subprocess.Popen(["sh", "-c", 'read line; exec "$@"', "sh", BIN_DIRECTORY / "exnode",
                             *arguments], cwd=directory, text=True, stdin=subprocess.PIPE,
                            stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def start_commands(commands):
    for command in commands:
        command.stdin.write("\n")
        command.stdin.flush()


def test_commands_diagnose_a_lost_majority(start_cluster, tmp_path):
    cluster = start_cluster(*CLUSTER_OPTIONS, "--meta-shards", 24)
    directory = cluster.mounts[0] / "outer/inner"
    directory.mkdir(parents=True)
    (directory / "file").write_bytes(b"data")
    (tmp_path / "link").symlink_to(directory)
    commands = [prepare_command(directory, *arguments) for arguments in [
        ["status", "--json"], ["status"], ["status", "--mount", tmp_path / "link"],
        ["status", "--mount", cluster.mounts[0]]]]
    migration = prepare_command(directory, "migrate", "file", "--policy", "mirror", "--wait")
    _, dead_node, paused_node = cluster.list_processes(role="meta")
    cluster.kill_processes([dead_node])
    try:
        with pause_processes([paused_node]):
            time.sleep(CACHE_LEASE_EXPIRY_SECONDS)
            start_commands([*commands, migration])
            outputs = [command.communicate(timeout=COMMAND_TIMEOUT) for command in commands]
            assert "nodes: meta1, meta2" in migration.stderr.readline()
        for command, (_, errors) in zip(commands, outputs):
            assert command.returncode == 1 and "nodes: meta1, meta2" in errors, command.args
        report = json.loads(outputs[0][0])
        assert (report["health"], report["unavailable_shards"]) == ("critical", list(range(24)))
        migration.communicate(timeout=60)
        assert migration.returncode == 0
    finally:
        for command in [*commands, migration]:
            command.kill()


def test_commands_outlast_a_restart_of_all_metadata_nodes(start_cluster):
    cluster = start_cluster(*CLUSTER_OPTIONS)
    directory = cluster.mounts[0] / "directory"
    directory.mkdir()
    (directory / "file").write_bytes(b"data")
    run_exnode("migrate", directory / "file", "--policy", "mirror", "--wait")
    commands = [prepare_command(directory, *arguments) for arguments in [
        ["fsck", "--json"], ["job", "watch", "1"], ["policy", "unset", "--recursive", "."],
        ["usage"], ["show", "file"], ["job", "list"], ["policy", "list"], ["quota", "list"],
        ["client", "list"], ["policy", "explain", "mirror"], ["rules", "show"],
        ["rules", "status"]]]
    nodes = cluster.list_processes(role="meta")
    cluster.kill_processes(nodes)
    try:
        start_commands(commands[:3])  # These start while the mount's cache is valid.
        time.sleep(CACHE_LEASE_EXPIRY_SECONDS)
        start_commands(commands[3:])
        time.sleep(OUTAGE_SECONDS)
        assert [command.args for command in commands if command.poll() is not None] == []
        cluster.start_processes(nodes)
        outputs = [command.communicate(timeout=COMMAND_TIMEOUT) for command in commands]
        for command, (_, errors) in zip(commands, outputs):
            assert command.returncode == 0 and "waiting, because" in errors, (command.args, errors)
        assert json.loads(outputs[0][0])["checked_inodes"] == 3
    finally:
        for command in commands:
            command.kill()


def test_status_reports_the_rest_while_shard_0_answers(start_cluster):
    cluster = start_cluster(*CLUSTER_OPTIONS, "--meta-nodes", 6, "--meta-shards", 4)
    directories = [cluster.mounts[0] / f"directory{index}" for index in range(16)]
    for directory in directories:
        directory.mkdir()
    directory = next(path for path in directories if path.stat().st_ino >> 48 == 3)
    nodes = [find_process(cluster, name) for name in ("meta4", "meta5")]
    cluster.kill_processes(nodes)
    time.sleep(CACHE_LEASE_EXPIRY_SECONDS)
    result = run_exnode("status", "--json", "--mount", directory, check=False,
                        timeout=COMMAND_TIMEOUT)
    report = json.loads(result.stdout)
    assert (result.returncode, report["unavailable_shards"], len(report["depots"])) == (1, [3], 3)
    cluster.start_processes(nodes)
    wait_until(lambda: run_exnode("status", "--mount", directory, check=False).returncode == 0, 30,
               "the outage has ended")
