"""Follows the user guide and the runbook, command by command."""

import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from support import MIB

from bench.jobs import Workload
from harness.cluster import BIN_DIRECTORY, migrate_paths, poll_status, wait_until

DOCS_DIRECTORY = Path(__file__).resolve().parents[2] / "docs"


def run_shell_blocks(page_name, directory):
    blocks = re.findall(r"```sh\n(.*?)```", (DOCS_DIRECTORY / page_name).read_text(), re.S)
    result = subprocess.run(["bash", "-exo", "pipefail", "-c", "".join(blocks)], cwd=directory,
                            env={**os.environ, "PATH": f"{BIN_DIRECTORY}:{os.environ['PATH']}"},
                            capture_output=True, text=True, timeout=200)
    assert result.returncode == 0, result.stderr
    return result.stdout


def fetch_status(cluster):
    return poll_status(cluster.mounts[0])


def wait_for_health(cluster, health):
    return wait_until(lambda: (status := fetch_status(cluster))["health"] == health and status,
                      60, f"the health is {health}")


def test_user_guide_commands_work(directories):
    output = run_shell_blocks("user-guide.md", directories[0])
    assert 'user.exnode.policy="capacity"' in output
    assert "10+4" in output and "succeeded" in output


def test_snapshot_commands_work(cluster):
    assert run_shell_blocks("snapshots.md", cluster.mounts[0]).endswith("first draft\n")


@pytest.mark.skipif(os.geteuid() != 0, reason="the runbook's commands need root")
def test_runbook_commands_work(cluster):
    assert "draining" in run_shell_blocks("operations.md", cluster.mounts[0])
    wait_until(lambda: fetch_status(cluster)["shards"] == 6, 60, "the new shards exist")


def test_status_reports_failed_disk_and_lost_node_until_they_are_replaced(cluster):
    with Workload([mount / "data" for mount in cluster.mounts]) as workload:
        workload.write_files(8, 64 * MIB, seed=1)
        wait_for_health(cluster, "ok")
        targets = [cluster.list_processes(tier="ssd")[0], cluster.find_leader(0)]
        cluster.kill_processes(targets)
        wait_until(lambda: all(target["name"] in str(fetch_status(cluster)["problems"])
                               for target in targets), 60, "the status names both")
        for target in targets:
            shutil.rmtree(target["data_dir"])
        cluster.start_processes(targets)
        wait_until(lambda: not cluster.run_fsck()["degraded_segments"], 60, "all is rebuilt")
        wait_for_health(cluster, "ok")
        assert workload.verify_files() == 64 * MIB


def test_rolling_restart_fails_no_operation(cluster):
    with Workload([mount / "data" for mount in cluster.mounts]) as workload:
        workload.write_files(100, 32 * MIB, is_heavy_tailed=True, seed=1)
        migrate_paths("capacity", workload.roots[0])
        workload.start_jobs({name: 10 for name in ["read", "rewrite", "append", "create"]})
        for process in [*cluster.list_processes(role="meta"), *cluster.list_processes(tier="ssd"),
                        *cluster.list_processes(tier="capacity")[:3],
                        *cluster.list_processes(role="migrator")]:
            os.kill(process["pid"], signal.SIGTERM)
            wait_until(lambda: cluster.list_processes(running=False), 30, "the daemon has stopped")
            cluster.start_processes([process])
            wait_for_health(cluster, "ok")
        assert len(workload.stop_jobs()["unlabeled"]) == 4
        assert workload.verify_files() >= 31 * MIB
