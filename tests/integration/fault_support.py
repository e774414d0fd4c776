"""Helpers of the tests that inject faults."""

import os
import time
from contextlib import contextmanager

from bench.checked_load import run_checked_load
from harness.cluster import get_exnode, wait_until

LEASE_PERIOD = 5
# The capacity tier has one depot more than 6+3 needs.
SMALL_CLUSTER = ("--mounts", 2, "--lease-period", f"{LEASE_PERIOD}s", "--no-throttle",
                 "--depots", "ssd=4,capacity=10,archive=0")
ERROR_COUNTS = ["missing_allocations", "degraded_segments", "lost_segments", "namespace_errors"]


def find_process(cluster, name):
    [process] = cluster.list_processes(name=name)
    return process


def list_fragments(path):
    return [fragment for segment in get_exnode(path)["segments"]
            for fragment in segment["fragments"]]


def wait_until_healed(cluster):
    def is_healed():
        report = cluster.run_fsck()
        assert (report["lost_segments"], report["namespace_errors"]) == (0, 0), report
        return not report["unreachable_depots"] and not any(report[name] for name in ERROR_COUNTS)

    wait_until(is_healed, 90, "fsck finds no damage")


def wait_for_migration(load):
    """Wait until a migration that starts after this call has finished."""
    expected_count = load.migration_count + 2
    wait_until(lambda: load.migration_count >= expected_count, 90, "migrations finish")


@contextmanager
def run_load(cluster, **options):
    """Run checked load, in which no operation may fail; then wait for the cluster to heal."""
    with run_checked_load(cluster.mounts[:2], **options) as load:
        time.sleep(0.5)
        yield load
        time.sleep(1)
    wait_until_healed(cluster)
    for node in cluster.list_processes(role="meta"):
        assert "was rolled back" not in cluster.read_logs(node["name"]), "false rollback alert"


@contextmanager
def keep_killed(cluster, processes):
    processes = list(processes)
    cluster.kill_processes(processes)
    try:
        yield
    finally:
        cluster.start_processes(processes)


def save_file(path, data):
    with open(path, "wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())


def restart_processes(cluster, **expected):
    with keep_killed(cluster, cluster.list_processes(**expected)):
        pass


def get_allocation_path(cluster, fragment):
    return (cluster.directory / "data" / fragment["depot"] / "allocations"
            / f"{fragment['allocation']:016x}")


def corrupt_fragment(cluster, fragment):
    """Flip a bit in the fragment's second block; the file starts with a block of checksums."""
    with open(get_allocation_path(cluster, fragment), "r+b") as file:
        [byte] = os.pread(file.fileno(), 1, 8200)
        os.pwrite(file.fileno(), bytes([byte ^ 1]), 8200)
