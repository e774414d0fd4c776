"""The cluster runs on a metadata backup, and then returns to the newer metadata."""

import os
import signal
import time

from harness.faults import suspend_processes
from support import (LEASE_SECONDS, MIB, check_precondition, create_directory, find_read_error,
                     make_content, make_depot_option, run_command, wait_until)

META_NAMES = ("meta0", "meta1", "meta2")
SHARD_SHIFT = 48
BUSY_SHARD, IDLE_SHARD = 1, 2


def create_directory_on_shard(parent, shard):
    for index in range(200):
        directory = create_directory(parent / f"shard{shard}-{index}")
        if directory.stat().st_ino >> SHARD_SHIFT == shard:
            return directory
    check_precondition(False, f"no new directory is on {shard=}")


def create_snapshots(cluster):
    """Copies every metadata node's data_dir as of one instant, like a storage snapshot."""
    pids = [cluster.get_processes()[name]["pid"] for name in META_NAMES]
    suspend_processes(pids)
    for name in META_NAMES:
        data_directory = cluster.get_data_directory(name)
        run_command("cp", "-a", data_directory, f"{data_directory}.backup")
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def exchange_metadata(cluster, saved_suffix, restored_suffix):
    cluster.stop()
    for name in META_NAMES:
        data_directory = cluster.get_data_directory(name)
        data_directory.rename(data_directory.with_suffix(saved_suffix))
        data_directory.with_suffix(restored_suffix).rename(data_directory)
    cluster.start_all()


def test_unaccepted_rollback_deletes_no_data(cluster):
    """A file that is migrated during a reported rollback is readable with the newer metadata."""
    cluster.create("--no-throttle", "--migrators", 1, make_depot_option(ssd=4))
    cluster.run_exnode("policy", "create", "coded", "--coding", "2+2", "--tier", "ssd")
    directories = {number: create_directory_on_shard(cluster.mounts[0], number)
                   for number in (BUSY_SHARD, IDLE_SHARD)}
    path, content = directories[IDLE_SHARD] / "old", make_content("old", MIB)
    path.write_bytes(content)
    cluster.stop_processes("mount0", "migrator0")  # Their sessions end before the backup.
    time.sleep(LEASE_SECONDS)
    create_snapshots(cluster)
    cluster.start_process("mount0")
    (directories[BUSY_SHARD] / "new").write_bytes(make_content("new", MIB))
    time.sleep(2)

    exchange_metadata(cluster, ".newer", ".backup")
    check_precondition(wait_until(lambda: cluster.get_health() == "critical", 30),
                       "the rollback was not reported")
    cluster.run_exnode("migrate", path, "--policy", "coded", "--wait")
    time.sleep(LEASE_SECONDS)
    rolled_back_shards = cluster.query_json("status")["rolled_back_shards"]

    exchange_metadata(cluster, ".backup", ".newer")
    error = find_read_error(path, content)
    assert error is None, f"a read gave {error}; the backup had {rolled_back_shards=}"
