"""Upgrades a cluster of the last release node by node under load, and earlier ones stopped."""

import errno
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from conftest import run_cluster
from support import (CODINGS, check_small_files, expect_errno, generate_bytes, get_codings,
                     list_segment_ids, needs_root, write_small_files)
from tree_support import create_tree, describe_tree

from bench.checked_load import run_checked_load
from harness.cluster import (RELEASED_COMMITS, Cluster, get_exnode, get_released_program,
                             migrate_paths, poll_status, run_exnode, run_exnode_json, wait_until)
from harness.format_fixture import describe_files, populate_tree

pytestmark = [needs_root, pytest.mark.upgrade]

ROLLING_VERSION = 3  # The oldest that upgrades node by node.
CURRENT_VERSION = 5
ROLLING_VERSIONS = [pytest.param(version, id=commit) for version, commit in RELEASED_COMMITS.items()
                    if version >= ROLLING_VERSION]
STOPPED_VERSIONS = [pytest.param(version, id=commit) for version, commit in RELEASED_COMMITS.items()
                    if version < ROLLING_VERSION]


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
        """Declines a backup once the status asks, which is a step of the upgrade."""
        def is_healthy():
            status = poll_status(self.mounts[2])
            if any("has no backup" in problem["summary"] for problem in status["problems"]):
                run_exnode("archiver", "detach", "--mount", self.mounts[2])
            return status["health"] == "ok"

        wait_until(is_healthy, 60, "the cluster is healthy", interval=0.2)

    def upgrade_process(self, process):
        self.stop_process(process)
        self.start_processes([process])
        self.wait_until_healthy()

    def get_format_versions(self):
        return {int(Path(node["data_dir"], "cluster_map").read_bytes().split()[1])
                for node in self.list_processes(role="meta")}

    def wait_for_current_version(self):
        wait_until(lambda: self.get_format_versions() == {CURRENT_VERSION}, 30,
                   "the format is raised")


def check_each_majority(cluster, expected_files):
    """Other replicas lead after each restart, so one that has diverged would show."""
    for node in cluster.list_processes(role="meta"):
        cluster.stop_process(node)
        assert describe_files(cluster.mounts[0] / "tree") == expected_files
        report = cluster.run_fsck()
        assert (report["missing_allocations"], report["namespace_errors"]) == (0, 0)
        refusal = cluster.run_released("meta", "--config", node["config"], check=False)
        assert refusal.returncode == 1 and f"format version {CURRENT_VERSION}" in refusal.stderr
        cluster.start_processes([node])
        cluster.wait_until_healthy()


def check_refusal(cluster, program, client):
    """Runs `program` as the stopped `client`, which must report the mismatch of releases."""
    command = [program, client["role"], "--config", client["config"]]
    message = "older than release 1fbb2f0"
    is_released_depot = client["role"] == "depot" and program == cluster.released_program
    if is_released_depot:  # It refuses its upgraded data_dir before it connects.
        message = "version 2"
    if client["role"] != "depot" or is_released_depot:
        refusal = subprocess.run(command, capture_output=True, text=True, timeout=30)
        assert refusal.returncode == 1 and message in refusal.stderr, refusal
        return
    earlier_count = cluster.read_logs(client["name"]).count(message)
    with subprocess.Popen(command) as depot:  # A depot retries after any error.
        try:
            wait_until(lambda: cluster.read_logs(client["name"]).count(message) > earlier_count,
                       30, "the depot has logged the refusal")
        finally:
            depot.terminate()


def wait_for_migration(load):
    count = load.migration_count
    wait_until(lambda: load.migration_count > count + 1, 120, "a whole migration has run")


@pytest.mark.parametrize("roles", [("meta", "depot", "migrator"), ("migrator", "depot", "meta")])
@pytest.mark.parametrize("released_version", ROLLING_VERSIONS)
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
            cluster.wait_for_current_version()
        for name in "mount0", "mount2":
            cluster.upgrade_process(*cluster.list_processes(name=name))
        check_each_majority(cluster, expected_files)


def test_mount_and_migrators_of_the_release_work_with_cached_copies():
    with run_cluster(ROLLING_VERSION, cluster_type=ReleasedCluster) as cluster:
        old_path, new_path, _ = (mount / "file" for mount in cluster.mounts)
        old_path.write_bytes(data := generate_bytes(3_000_000, 1))
        cluster.upgrade_process(*cluster.list_processes(name="mount1"))
        migrate_paths("capacity", new_path)
        assert "format version 4" in run_exnode("prefetch", new_path, check=False).stderr
        for process in cluster.list_processes(role="meta"):
            cluster.upgrade_process(process)
        wait_until(lambda: run_exnode("prefetch", new_path, "--wait", check=False).returncode == 0,
                   60, "every shard and the mount have the new format")
        assert old_path.read_bytes() == new_path.read_bytes() == data
        with open(old_path, "r+b") as file:
            file.write(b"changed")
        assert old_path.read_bytes() == new_path.read_bytes() == b"changed" + data[7:]
        assert get_exnode(new_path)["cached_copy"]["bytes"] == len(data) - 7


def test_mount_of_the_release_honors_the_trash_and_inode_flags():
    with run_cluster(ROLLING_VERSION, cluster_type=ReleasedCluster) as cluster:
        old_mount, new_mount, _ = cluster.mounts
        for process in cluster.list_processes(role="meta") + cluster.list_processes(name="mount1"):
            cluster.upgrade_process(process)
        cluster.wait_for_current_version()
        (new_mount / "home").mkdir()
        wait_until(lambda: not run_exnode("trash", "enable", new_mount / "home",
                                          check=False).returncode, 30, "the trash is enabled")
        create_tree(old_mount / "home/tree")
        expected_tree = describe_tree(old_mount / "home/tree")
        shutil.rmtree(old_mount / "home/tree")
        (old_mount / "outside").touch()
        (old_mount / "outside").unlink()
        run_exnode("trash", "restore", new_mount / "home/tree", "--removal", "unknown")
        assert describe_tree(old_mount / "home/tree") == expected_tree
        assert run_exnode_json("trash", "list", new_mount)["entries"] == []

        # The names of these directories are on shard 0, and their inodes on several shards.
        for name in map(str, range(6)):
            (new_mount / name).mkdir()
            subprocess.run(["chattr", "+i", new_mount / name], check=True, timeout=60)
            with expect_errno(errno.EPERM):
                (old_mount / name).rename(old_mount / "renamed")
            subprocess.run(["chattr", "-i", new_mount / name], check=True, timeout=60)
            (old_mount / name).rename(old_mount / f"renamed{name}")
        assert cluster.run_fsck()["namespace_errors"] == 0


def test_small_files_of_the_release_migrate_by_whole_segments():
    """The release starts a job, and leaves its task records to the new program."""
    with run_cluster(ROLLING_VERSION, cluster_type=ReleasedCluster) as cluster:
        tree = cluster.mounts[0] / "tree"
        files = write_small_files(tree, 4000)
        sample = list(files)[::100]
        for migrator in cluster.list_processes(role="migrator"):
            cluster.stop_process(migrator)
        cluster.run_released("migrate", tree, "--policy", "capacity", "--recursive")
        wait_until(lambda: get_exnode(sample[-1])["policy"] == "capacity", 30, "the scan has run")
        cluster.stop()
        Cluster.start(cluster)
        cluster.wait_for_current_version()

        cluster.run_exnode("job", "watch", 1)
        assert all(get_codings(path) == {CODINGS["capacity"]} for path in sample)
        segment_ids = list_segment_ids(sample)
        assert migrate_paths("archive", tree)["files"] == len(files)

        assert all(get_codings(path) == {CODINGS["archive"]} for path in sample)
        assert list_segment_ids(sample) & segment_ids
        check_small_files(files)
        assert cluster.run_fsck()["missing_allocations"] == 0


@pytest.mark.parametrize("released_version", ROLLING_VERSIONS)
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


@pytest.mark.parametrize("released_version", STOPPED_VERSIONS)
def test_earlier_release_upgrades_only_with_the_cluster_stopped(released_version):
    with run_cluster(released_version, cluster_type=ReleasedCluster) as cluster:
        populate_tree(cluster.mounts[0] / "tree")
        expected_files = describe_files(cluster.mounts[0] / "tree")
        clients = [cluster.list_processes(name=name)[0]
                   for name in ("mount1", "migrator0", "ssd-0")]

        def check_refusals(program):
            for client in clients:
                cluster.stop_processes(client["name"])
                check_refusal(cluster, program, client)

        check_refusals(cluster.binary)
        cluster.stop()
        cluster.start_all()
        cluster.wait_for_current_version()
        check_refusals(cluster.released_program)
        cluster.start_processes(clients)
        cluster.wait_until_healthy()
        with run_checked_load(cluster.mounts[:2], ("capacity", "archive", "mirror")) as load:
            wait_for_migration(load)
        check_each_majority(cluster, expected_files)


def test_migrator_waits_for_a_leader_before_it_refuses_an_earlier_release():
    """Without a leader, the release is unknown, although a node serves the cluster map."""
    with run_cluster(ROLLING_VERSION - 1, cluster_type=ReleasedCluster) as cluster:
        [migrator] = cluster.list_processes(name="migrator0")
        cluster.stop_processes("migrator0")
        cluster.kill_by_name("meta1", "meta2")
        wait_until(lambda: not cluster.get_processes()["meta0"]["leader_of"], 30,
                   "meta0 leads no shard")
        command = [cluster.binary, "migrator", "--config", migrator["config"]]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            try:
                wait_until(lambda: "cannot learn the release" in cluster.read_logs("migrator0"),
                           60, "the release check has timed out")
                for name in "meta1", "meta2":
                    cluster.run_released("cluster", "start", cluster.directory, name)
                error_text = process.communicate(timeout=60)[1]
            finally:
                process.kill()
        assert process.returncode == 1 and "older than release 1fbb2f0" in error_text
