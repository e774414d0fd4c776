"""`exnode status` while `meta remove` has not yet moved the replicas."""

from support import check_precondition, format_result, make_depot_option, run_command, wait_until

OLD_NAMES = ("meta0", "meta1")
NEW_NAMES = ("meta3", "meta4")


def test_removed_nodes_can_stop_once_health_is_ok(cluster):
    """After `meta remove` succeeds and health is `ok`, no shard depends on the removed nodes."""
    cluster.create("--no-throttle", "--migrators", 1, "--meta-shards", 12, make_depot_option(ssd=3))
    cluster.start_all("--meta-nodes", 5)
    for name in NEW_NAMES:
        cluster.run_exnode("meta", "add", cluster.get_config_path(name), cwd=cluster.mounts[0])
    for name in OLD_NAMES:
        cluster.run_exnode("meta", "remove", name, cwd=cluster.mounts[0])
    check_precondition(wait_until(lambda: cluster.get_health() == "ok", 60), "health is not ok")
    cluster.stop_processes(*OLD_NAMES)
    result = run_command(cluster.binary, "status", "--mount", cluster.mounts[0], check=False)
    assert result.returncode == 0, f"status gave {format_result(result)}"
