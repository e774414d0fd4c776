"""A node that was down during the replacement of another node forms a majority."""

from support import check_precondition, format_result, make_depot_option, run_command, wait_until


def test_returning_node_votes_with_a_new_member(cluster):
    """Neither of the voters that meta2 knows is running, but two of the current three are."""
    cluster.create("--no-throttle", "--migrators", 0, "--meta-shards", 1, make_depot_option(ssd=3))
    mount = cluster.mounts[0]
    cluster.start_all("--meta-nodes", 4)
    cluster.stop_processes("meta2")
    (mount / "file").write_text("saved")
    cluster.run_exnode("meta", "add", cluster.get_config_path("meta3"), cwd=mount)
    cluster.run_exnode("meta", "remove", "meta0", cwd=mount)

    def is_replaced():
        names = {node["name"] for node in cluster.query_json("status").get("meta_nodes", [])}
        return names == {"meta1", "meta2", "meta3"}

    check_precondition(wait_until(is_replaced, 60), "meta0 is still listed")
    cluster.stop_processes("meta0")
    (mount / "later_file").touch()
    cluster.kill_by_name("meta1")
    cluster.start_process("meta2")
    result = run_command("mv", mount / "file", mount / "moved", timeout=60, check=False)
    assert result.returncode == 0, format_result(result)
    assert (mount / "moved").read_text() == "saved"
