"""Partitions among metadata nodes, in a new network namespace."""

import os
import re
import subprocess
import time

from partitions import end_partitions, enter_network_namespace, start_partition
from support import create_directory, format_result, make_depot_option, run_command

CLONE_ADDRESS = "127.0.0.1:7999"
SHARD_SHIFT = 48


def create_isolated_cluster(cluster, *options):
    """Starts the cluster in a new network namespace, and returns each process's address."""
    enter_network_namespace()
    os.environ["LD_PRELOAD"] = str(cluster.binary.with_name("fault_shim.so"))
    cluster.create("--no-throttle", "--migrators", 0, make_depot_option(ssd=3), *options,
                   mount_count=2, lease_seconds=120)
    return {name: process["address"] for name, process in cluster.get_processes().items()}


def partition_network(addresses, side, other_side):
    for clients, servers in ((side, other_side), (other_side, side)):
        for client in clients:
            start_partition(client, [addresses[server].split(":")[1]
                                     for server in servers if addresses[server]])


def test_key_rotation_during_partition_fails_no_read(cluster):
    """A shard with a majority stays readable while its nodes cannot reach those of shard 0."""
    addresses = create_isolated_cluster(cluster, "--meta-nodes", 5)
    shards = {node["name"]: set(node["shards"])
              for node in cluster.query_json("status")["meta_nodes"]}
    side = [name for name in shards if 0 not in shards[name]]
    directories = [create_directory(cluster.mounts[0] / str(index)) for index in range(8)]
    directory = next(path for path in directories
                     if path.stat().st_ino >> SHARD_SHIFT in shards[side[0]] & shards[side[1]])
    (directory / "file").write_text("content")
    partition_network(addresses, side, shards.keys() - side)
    time.sleep(3)
    cluster.run_exnode("key", "rotate", "--grace-period", "1s", timeout=8, check=False)
    time.sleep(2)
    result = run_command("cat", cluster.mounts[1] / directory.name / "file", check=False)
    assert result.stdout == "content", f"a read gave {format_result(result)}"
    end_partitions()
    cluster.run_exnode("key", "rotate", "--grace-period", "1s")


def test_cloned_node_forms_no_second_majority(cluster):
    """Of two `mkdir` calls for one name, on two sides of a partition, at most one succeeds."""
    addresses = create_isolated_cluster(cluster, "--meta-shards", 1) | {"clone": CLONE_ADDRESS}
    partition_network(addresses, ["meta1", "clone", "mount1"], ["meta0", "meta2", "mount0"])
    cluster.stop_processes("meta2")
    for parent in ("data", "config"):
        run_command("cp", "-a", "meta2", "clone", cwd=cluster.directory / parent)
    cluster.start_process("meta2")
    config_path = cluster.get_config_path("clone")
    text = config_path.read_text().replace("/meta2", "/clone")
    text = re.sub("listen_address.*", f"listen_address = '{CLONE_ADDRESS}'", text)
    config_path.write_text(re.sub("metrics_address.*", "", text))
    command = [cluster.binary, "meta", "--config", config_path]
    # Clients do not know the clone's address; its restart hands the leadership to meta1.
    run_command("timeout", 4, *command, check=False)
    subprocess.Popen(command)
    time.sleep(5)
    results = [run_command("mkdir", mount / "directory", timeout=10, check=False)
               for mount in cluster.mounts]
    exit_codes = [result.returncode for result in results]
    assert exit_codes.count(0) == 1, f"{exit_codes=}"
