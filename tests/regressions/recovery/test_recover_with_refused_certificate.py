"""`meta recover` on a node whose certificate the running nodes refuse."""

import time

from support import check_precondition, format_result, make_depot_option, run_command


def test_recovery_is_refused_while_majority_serves(cluster):
    """A serving majority keeps its files after a mistaken `meta recover` on the third node."""
    cluster.create("--no-throttle", "--migrators", 1, make_depot_option(ssd=3))
    config_path = cluster.get_config_path("meta0")
    cluster.stop_processes("meta0")
    # A rotation whose new files did not reach this host.
    serial = cluster.query_json("certificate", "show", config_path.parent)["serial"]
    cluster.run_exnode("certificate", "revoke", serial)
    path = cluster.mounts[0] / "file"
    path.write_text("content")
    time.sleep(3)
    check_precondition(cluster.get_health() == "warning", "the majority does not serve")

    recovery = cluster.run_exnode("meta", "recover", config_path, "--accept-data-loss", check=False)
    cluster.start_process("meta0")
    cluster.run_exnode("certificate", "issue", cluster.directory / "authority", config_path.parent,
                       "--name", "meta0", "--role", "meta")
    time.sleep(4)
    cluster.stop_processes("mount0")
    cluster.start_process("mount0")
    result = run_command("cat", path, timeout=10, check=False)
    assert (recovery.returncode, result.stdout) == (1, "content"), (
        f"meta recover gave {format_result(recovery)}; a read gave {format_result(result)}")
