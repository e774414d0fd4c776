"""A dead writer's open segment has a depot that never reports, so no fragment of it can move."""

import os

from small_cluster import try_start_processes
from support import KIB, make_content, make_depot_option, wait_until

NODE_NAMES = ("meta0", "meta1", "meta2")


def write_open_segment(cluster, policy="mirror", **depot_counts):
    """Returns the depots of the synced bytes of "file", which stays open on mount1."""
    cluster.create("--no-throttle", "--depot-capacity=512MiB", "--migrators=1", "--meta-shards=1",
                   make_depot_option(ssd=6, **depot_counts), mount_count=2)
    cluster.stop_processes("migrator0")  # It would code staged bytes.
    descriptor = os.open(cluster.mounts[1] / "file", os.O_CREAT | os.O_WRONLY)
    cluster.run_exnode("policy", "set", "file", policy)
    os.write(descriptor, make_content("file", 100 * KIB))
    os.fsync(descriptor)
    return cluster.list_fragment_depots("file")


def cut_power(cluster, *lost_names):
    cluster.kill_by_name("mount1", *lost_names, *NODE_NAMES)
    try_start_processes(cluster, *NODE_NAMES, "migrator0")


def assert_file_leaves_depot(cluster, depot_name):
    assert wait_until(lambda: depot_name not in cluster.list_fragment_depots("file"), 120, 1), (
        cluster.run_exnode("status", check=False).stdout)
    assert (cluster.mounts[0] / "file").read_bytes() == make_content("file", 100 * KIB)


def test_repair_beside_job_with_unplaceable_policy(cluster):
    depot_name = write_open_segment(cluster)[0]
    cluster.run_exnode("migrate", "file", "--policy=archive")
    cut_power(cluster, depot_name)
    assert_file_leaves_depot(cluster, depot_name)


def test_repair_of_staged_bytes_with_unplaceable_policy(cluster):
    depot_name = write_open_segment(cluster, "capacity", capacity=9)[0]
    cut_power(cluster, depot_name, "capacity-0")
    assert_file_leaves_depot(cluster, depot_name)


def test_drain_beside_maintenance(cluster):
    absent_name, drained_name, _ = write_open_segment(cluster)
    cluster.run_exnode("maintenance", "start", "--host", absent_name, "--for", "1h")
    cut_power(cluster, absent_name)
    cluster.run_exnode("depot", "drain", drained_name)
    assert_file_leaves_depot(cluster, drained_name)
