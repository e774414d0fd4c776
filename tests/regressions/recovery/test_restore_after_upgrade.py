"""The metadata backup from before an upgrade is restored under the new program."""

import shutil
import time

import pytest

from harness.cluster import get_released_program
from support import (LEASE_SECONDS, MIB, check_precondition, create_directory, find_read_error,
                     make_content, make_depot_option, run_command, run_workers, wait_until)

META_NAMES = ("meta0", "meta1", "meta2")
DIRECTORY_COUNT = 8


def get_format_version(cluster, name):
    return int((cluster.get_data_directory(name) / "cluster_map").read_bytes().split()[1])


def back_up_and_upgrade(cluster):
    """Backs up a released cluster, upgrades it, and returns directories on several shards."""
    new_binary, cluster.binary = cluster.binary, get_released_program(1)
    cluster.create("--no-throttle", "--migrators", 1, make_depot_option(ssd=3))
    directories = [create_directory(cluster.mounts[0] / f"directory{index}")
                   for index in range(DIRECTORY_COUNT)]
    cluster.stop()
    for name in META_NAMES:
        data_directory = cluster.get_data_directory(name)
        run_command("cp", "-a", data_directory, f"{data_directory}.backup")
    cluster.binary = new_binary
    cluster.start_all()
    check_precondition(
        wait_until(lambda: all(get_format_version(cluster, name) > 1 for name in META_NAMES), 20),
        "the format version did not rise")
    time.sleep(LEASE_SECONDS)
    return directories


def exchange_metadata(cluster, saved_suffix, restored_suffix):
    for name in META_NAMES:
        data_directory = cluster.get_data_directory(name)
        data_directory.rename(data_directory.with_suffix(saved_suffix))
        shutil.move(data_directory.with_suffix(restored_suffix), data_directory)


@pytest.mark.upgrade
def test_backup_from_before_upgrade_deletes_no_data(cluster):
    """Files stay readable after a run on the backup, once the current metadata returns."""
    directories = back_up_and_upgrade(cluster)
    for index, directory in enumerate(directories):
        (directory / "new").write_bytes(make_content(index, 2 * MIB))
    time.sleep(LEASE_SECONDS)
    cluster.stop()
    exchange_metadata(cluster, ".current", ".backup")
    for name in (*META_NAMES, "mount0"):
        cluster.start_process(name)
    for directory in directories:  # Each log grows past the index that the depots have seen.
        for index in range(200):
            (directory / f"later{index}").touch()
    cluster.start_all()
    script = 'for name in "$@"; do for n in $(seq 60); do echo $n > "$name/later$n"; done; done'
    run_command("sh", "-c", script, "sh", *directories, timeout=30, check=False)
    time.sleep(2 * LEASE_SECONDS)
    health = cluster.get_health()
    cluster.stop()
    exchange_metadata(cluster, ".backup", ".current")
    cluster.start_all()
    errors = run_workers(lambda index: find_read_error(
        directories[index] / "new", make_content(index, 2 * MIB)), DIRECTORY_COUNT)
    assert not any(errors), f"read errors={errors}; health on the backup was {health}"
    assert health == "critical", f"health on the backup was {health}, expected critical"


@pytest.mark.upgrade
def test_rollback_is_reported_under_format_version_1(cluster):
    """The alert needs no log entry, and outlasts a restart after the old log has grown."""
    new_binary, cluster.binary = cluster.binary, get_released_program(1)
    cluster.create("--no-throttle", "--migrators", 1, "--meta-shards", 1, make_depot_option(ssd=3))
    cluster.stop()
    for name in META_NAMES:
        data_directory = cluster.get_data_directory(name)
        run_command("cp", "-a", data_directory, f"{data_directory}.backup")
    cluster.binary = new_binary

    def start_without_last_node():
        for name in cluster.get_processes():
            if name != "meta2":
                cluster.start_process(name)

    def restart_on_backup():
        # meta2 confirms the other disks, and its older program keeps the version from rising.
        cluster.binary = get_released_program(1)
        cluster.start_process("meta2")
        cluster.binary = new_binary
        for name in META_NAMES[:2]:
            cluster.start_process(name)
        check_precondition(wait_until(lambda: any(
            process["leader_of"] for process in cluster.get_processes().values()), 30),
            "shard 0 has no leader")
        time.sleep(1)
        cluster.stop_processes("meta2")
        start_without_last_node()

    def is_rollback_reported():
        return cluster.query_json("status")["rolled_back_shards"] == [0]

    start_without_last_node()
    for index in range(100):
        (cluster.mounts[0] / f"lost{index}").touch()
    time.sleep(2)
    cluster.stop()
    exchange_metadata(cluster, ".current", ".backup")
    restart_on_backup()
    assert wait_until(is_rollback_reported, 20)
    for index in range(1000):
        (cluster.mounts[0] / f"later{index}").touch()
    cluster.stop()
    restart_on_backup()
    assert wait_until(is_rollback_reported, 20)
