"""Pacing must delay neither a depot's stop nor a deletion."""

from support import (KIB, LEASE_SECONDS, MIB, check_precondition, make_depot_option, wait_until,
                     write_files)

DEPOT_NAMES = ("ssd-0", "ssd-1", "ssd-2")


def create_paced_cluster(cluster, rate):
    cluster.create("--no-throttle", make_depot_option(ssd=3))
    cluster.add_setting(DEPOT_NAMES, f"background_bandwidth = '{rate}'")


def test_depot_stops_without_pacing_its_checkpoint(cluster):
    """A depot exits within 20 s of SIGTERM, although its journal takes 120 s at the paced rate."""
    create_paced_cluster(cluster, "100KB")
    write_files(cluster.mounts[0] / "file", 100, 120 * KIB)
    cluster.stop_processes("ssd-0")
    assert "the final checkpoint failed" not in cluster.read_logs("ssd-0")


def test_deleted_file_is_freed_at_low_background_bandwidth(cluster):
    """The space of a deleted file, which takes 300 s at the paced rate, is freed promptly."""
    create_paced_cluster(cluster, "1MB")
    write_files(cluster.mounts[0] / "file", 1, 100 * MIB)
    check_precondition(wait_until(lambda: cluster.get_used_mib("ssd") >= 300, 20),
                       "the tier does not hold the file")
    (cluster.mounts[0] / "file0").unlink()
    is_freed = wait_until(lambda: cluster.get_used_mib("ssd") == 0, 4 * LEASE_SECONDS)
    assert is_freed, f"used_mib={cluster.get_used_mib('ssd')}, health={cluster.get_health()}"
