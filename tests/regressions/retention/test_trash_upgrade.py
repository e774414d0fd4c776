"""Trash entries of format version 4, after the rise to version 5."""

import time

import pytest

from harness.cluster import get_released_program
from support import check_precondition, make_depot_option, run_command, wait_until

SHORT_PERIOD_SECONDS = 20


@pytest.mark.upgrade
def test_entries_keep_their_period_and_need_a_selection(cluster):
    current_binary, cluster.binary = cluster.binary, get_released_program(4)
    cluster.create("--no-throttle", "--depot-capacity=64MiB", "--migrators=0", make_depot_option(3))
    root = cluster.mounts[0]
    run_command("sh", "-ec", "mkdir -p short long/tree; touch short/file long/tree/file", cwd=root)
    cluster.run_exnode("trash", "enable", "long")
    cluster.run_exnode("trash", "enable", "short", "--keep", f"{SHORT_PERIOD_SECONDS}s")
    removal_time = time.monotonic()
    run_command("rm", "-r", "short/file", "long/tree", cwd=root)
    cluster.binary = current_binary
    for name in ("meta0", "meta1", "meta2", "mount0"):
        cluster.stop_processes(name)
        cluster.start_process(name)

    def list_removals(path):
        return {entry["removal"] for entry in cluster.query_json("trash", "list", path)["entries"]}

    def records_removals():
        run_command("sh", "-ec", "touch long/probe; rm long/probe", cwd=root)
        return list_removals("long/probe") != {"unknown"}

    check_precondition(wait_until(records_removals, 30), "the format version has not reached 5")
    result = cluster.run_exnode("trash", "restore", "long/tree", check=False)
    assert "--removal unknown" in result.stderr and not (root / "long/tree").exists()
    assert wait_until(lambda: not list_removals("short"), 90)
    assert time.monotonic() - removal_time >= SHORT_PERIOD_SECONDS
    cluster.run_exnode("trash", "restore", "long/tree", "--removal", "unknown")
    assert (root / "long/tree/file").exists()
