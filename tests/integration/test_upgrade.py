"""Upgrades a cluster of each release node by node under load."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from conftest import run_cluster
from support import needs_root

from bench.checked_load import run_checked_load
from harness.cluster import RELEASED_COMMITS, Cluster, get_released_program, poll_status, wait_until
from harness.format_fixture import describe_files, populate_tree

pytestmark = [needs_root, pytest.mark.upgrade]


@pytest.fixture(params=RELEASED_COMMITS, ids=RELEASED_COMMITS.values())
def released_version(request):
    return request.param


class ReleasedCluster(Cluster):
    def __init__(self, directory, released_version):
        super().__init__(directory)
        self.released_program = get_released_program(released_version)

    def run_released(self, *arguments, check=True):
        return subprocess.run([self.released_program, *map(str, arguments)],
                              check=check, capture_output=True, text=True, timeout=120)

    def start(self):
        self.run_released("cluster", "up", self.directory, "--mounts", 3, "--no-throttle",
                          "--lease-period", "5s", "--depots", "ssd=4,capacity=11,archive=16")
        self.mounts = [self.directory / f"mnt{index}" for index in range(3)]

    def stop_process(self, process):
        os.kill(process["pid"], signal.SIGTERM)
        wait_until(lambda: self.list_processes(name=process["name"], running=False), 60,
                   f"{process['name']} has stopped")

    def wait_until_healthy(self):
        wait_until(lambda: poll_status(self.mounts[2])["health"] == "ok", 60,
                   "the cluster is healthy", interval=0.2)

    def upgrade_process(self, process):
        self.stop_process(process)
        self.start_processes([process])
        self.wait_until_healthy()

    def get_format_versions(self):
        return {int(Path(node["data_dir"], "cluster_map").read_bytes().split()[1])
                for node in self.list_processes(role="meta")}


def wait_for_migration(load):
    count = load.migration_count
    wait_until(lambda: load.migration_count > count + 1, 120, "a whole migration has run")


@pytest.mark.parametrize("roles", [("meta", "depot", "migrator"), ("migrator", "depot", "meta")])
def test_released_cluster_upgrades_under_load(released_version, roles):
    with run_cluster(released_version, cluster_type=ReleasedCluster) as cluster:
        old_mount, new_mount, _ = cluster.mounts
        populate_tree(old_mount / "tree")
        expected_files = describe_files(old_mount / "tree")
        cluster.upgrade_process(*cluster.list_processes(name="mount1"))
        with run_checked_load([old_mount, new_mount], ("capacity", "archive", "mirror")) as load:
            for role in roles:
                for process in cluster.list_processes(role=role):
                    assert role != "meta" or cluster.get_format_versions() == {released_version}
                    cluster.upgrade_process(process)
                    if role != "depot":
                        wait_for_migration(load)
                wait_for_migration(load)
            wait_until(lambda: cluster.get_format_versions() == {3}, 30, "the format is raised")
        for name in "mount0", "mount2":
            cluster.upgrade_process(*cluster.list_processes(name=name))

        # Other replicas lead after each restart, so one that has diverged would show.
        for node in cluster.list_processes(role="meta"):
            cluster.stop_process(node)
            assert describe_files(old_mount / "tree") == expected_files
            report = cluster.run_fsck()
            assert (report["missing_allocations"], report["namespace_errors"]) == (0, 0)
            refusal = cluster.run_released("meta", "--config", node["config"], check=False)
            assert refusal.returncode == 1 and "format version 3" in refusal.stderr
            cluster.start_processes([node])
            cluster.wait_until_healthy()


def test_metadata_node_can_return_to_the_release_until_the_last_is_upgraded(released_version):
    with run_cluster(released_version, cluster_type=ReleasedCluster) as cluster:
        with run_checked_load(cluster.mounts[:2]) as load:
            for node in cluster.list_processes(role="meta")[:2]:
                cluster.upgrade_process(node)
            wait_for_migration(load)
            for node in reversed(cluster.list_processes(role="meta")):
                cluster.stop_process(node)
                cluster.run_released("cluster", "start", cluster.directory, node["name"])
                cluster.wait_until_healthy()
                wait_for_migration(load)
        assert cluster.get_format_versions() == {released_version}
