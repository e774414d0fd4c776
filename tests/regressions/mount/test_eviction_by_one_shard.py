"""Shards evict a mount at different times, since a new leader forgets a part of its silence."""

import fcntl
import os
import time

from partitions import (end_partitions, enter_network_namespace, list_ports,
                        restart_with_source_address, start_partition)
from small_cluster import suspend_processes
from support import (capture_error, check_precondition, create_directory_on_shard, create_file,
                     make_depot_option, wait_until)


def create_lock_holder(cluster):
    """Locks lock/file on mount 0. Returns the leaders of its shard and of that of data/file."""
    enter_network_namespace()
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    restart_with_source_address(cluster, "mount0")

    def list_leaders():
        return [process for process in cluster.get_processes().values() if process["leader_of"]]

    check_precondition(wait_until(lambda: len(list_leaders()) == 3, 30), "a node leads no shard")
    lock_leader, data_leader = list_leaders()[:2]
    for name, leader in ("lock", lock_leader), ("data", data_leader):
        directory = create_directory_on_shard(cluster.mounts[0], name, leader["leader_of"][0])
        create_file(directory / "file", b"---", 0)
    fcntl.flock(os.open(cluster.mounts[0] / "lock/file", os.O_RDONLY), fcntl.LOCK_EX)
    return lock_leader, data_leader


def test_evicted_lock_holder_writes_nothing_on_other_shard(cluster):
    _, data_leader = create_lock_holder(cluster)
    descriptor = os.open(cluster.mounts[0] / "data/file", os.O_WRONLY | os.O_SYNC)
    start_partition("mount0", list_ports(cluster, "meta", "depot"))
    time.sleep(10)
    cluster.stop_processes(data_leader["name"])
    fcntl.flock(os.open(cluster.mounts[1] / "lock/file", os.O_RDONLY), fcntl.LOCK_EX)
    (cluster.mounts[1] / "data/file").write_bytes(b"new")
    end_partitions()
    error = capture_error(os.write, descriptor, b"old")
    assert (error, (cluster.mounts[1] / "data/file").read_bytes()) == ("ESTALE", b"new")
    (cluster.mounts[0] / "data/file").write_bytes(b"end")
    assert (cluster.mounts[1] / "data/file").read_bytes() == b"end"


def test_handle_from_after_eviction_outlasts_end_of_lock(cluster):
    lock_leader, _ = create_lock_holder(cluster)
    directory = os.open(cluster.mounts[0] / "data", os.O_RDONLY)
    start_partition("mount0", list_ports(cluster, "meta"))
    check_precondition(wait_until(lambda: cluster.read_logs("meta*").count("evicts session") == 4,
                                  60), "not all shards have evicted mount0 within 60 s")
    time.sleep(1)
    suspend_processes(lock_leader["pid"])  # Its shard reports the eviction last.
    end_partitions()
    descriptor = os.open("file", os.O_WRONLY | os.O_SYNC, dir_fd=directory)
    os.listdir(cluster.mounts[0] / "lock")
    os.write(descriptor, b"new")
    assert (cluster.mounts[1] / "data/file").read_bytes() == b"new"
