"""A metadata node returns after the two other nodes of its stored map were replaced."""

import re
import time

from support import (check_precondition, create_directory, format_result, make_depot_option,
                     run_command, wait_until)

REMOVED_NAMES = ("meta1", "meta2")
ADDED_NAMES = ("meta3", "meta4", "meta5")


def update_meta_addresses(cluster, names):
    processes = cluster.get_processes()
    line = f"meta_addresses = {[processes[name]['address'] for name in names]}"
    for path in map(cluster.get_config_path, processes):
        path.write_text(re.sub(r"meta_addresses = \[[^\]]*\]", line, path.read_text()))


def test_returning_node_follows_current_map(cluster):
    """With current `meta_addresses`, the node rejoins and signs with the current key."""
    cluster.create("--no-throttle", "--migrators", 1, make_depot_option(ssd=3), mount_count=2)
    for index in range(8):
        (create_directory(cluster.mounts[0] / f"directory{index}") / "file").write_text("x")
    cluster.start_all("--meta-nodes", 6)
    cluster.stop_processes("meta0")
    for name in ADDED_NAMES:
        cluster.run_exnode("meta", "add", cluster.get_config_path(name), cwd=cluster.mounts[0])
    for name in REMOVED_NAMES:
        cluster.run_exnode("meta", "remove", name, cwd=cluster.mounts[0])
    check_precondition(wait_until(lambda: len(cluster.query_json("status")["meta_nodes"]) == 4, 30),
                       f"{REMOVED_NAMES} are still in the map")
    cluster.stop_processes(*REMOVED_NAMES)
    update_meta_addresses(cluster, ("meta0", *ADDED_NAMES))
    cluster.run_exnode("key", "rotate", "--grace-period", "0s")
    shards = cluster.query_json("status")["meta_nodes"][0]["shards"]
    check_precondition(shards and 0 not in shards, f"meta0 has {shards=}")

    cluster.start_process("meta0")
    wait_until(lambda: cluster.get_processes()["meta0"]["leader_of"], 15)
    time.sleep(2)
    problems = [problem["summary"] for problem in cluster.query_json("status")["problems"]]
    result = run_command("sh", "-c", "for path in */file; do cat $path || exit; done",
                         cwd=cluster.mounts[1], timeout=30, check=False)
    assert result.stdout == "x" * 8 and not problems, f"{format_result(result)}; {problems=}"
