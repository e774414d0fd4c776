"""What a migration costs the jobs that use its files, in requests and not in time."""

import contextlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import migrate_paths, run_exnode, wait_until

BLOCK_SIZE = 4096
BATCH_BYTES = 2 << 20  # Of a migrator's reads beside jobs.
LIMIT_METRIC = "exnode_meta_migrator_limit_bytes_per_second"


def count_requests(cluster, operation):
    return cluster.sum_metric(
        f'exnode_meta_request_seconds_count{{.*operation="{operation}".*}}', role="meta")


@pytest.mark.sanitizer
def test_open_file_needs_no_extra_request_after_a_move_or_a_policy_change(cluster):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    content = os.urandom(8 << 20)
    other_path.write_bytes(content)
    with open(path, "r+b", buffering=0) as file:
        assert os.pread(file.fileno(), BLOCK_SIZE, 1 << 20) == content[1 << 20:][:BLOCK_SIZE]
        initial_count = count_requests(cluster, "get_layout")
        migrate_paths("capacity", other_path)
        wait_until(lambda: count_requests(cluster, "get_layout") > initial_count, 30,
                   "the mount has fetched the new layout by itself")
        wait_until(lambda: cluster.sum_metric("exnode_depot_used_bytes", tier="ssd") == 0, 60,
                   "the old copies are gone", 0.5)
        layout_count = count_requests(cluster, "get_layout")
        assert os.pread(file.fileno(), BLOCK_SIZE, 5 << 20) == content[5 << 20:][:BLOCK_SIZE]
        assert count_requests(cluster, "get_layout") == layout_count

        run_exnode("policy", "set", other_path, "mirror")
        wait_until(lambda: count_requests(cluster, "get_layout") > layout_count, 30,
                   "the mount has heard of the move, and so of the policy")
        migrate_paths("mirror", other_path)
        commit_count = count_requests(cluster, "commit_write")
        file.write(b"new")
        os.fsync(file.fileno())
        assert count_requests(cluster, "commit_write") == commit_count + 1
    assert other_path.read_bytes() == b"new" + content[3:]


def start_unthrottled_cluster(start_cluster, depot_capacity, *options):
    # A limit needs 20 requests a second and 10% of free space. A shared disk guarantees neither.
    return start_cluster("--mounts", 2, "--lease-period", "5s", "--no-throttle",
                         "--depot-capacity", depot_capacity, *options)


@contextlib.contextmanager
def run_jobs(cluster):
    """Yields once the migrators have a limit."""
    is_done = threading.Event()

    def run_job():
        with open(cluster.mounts[1] / "log", "ab", buffering=0) as file:
            while not is_done.is_set():
                file.write(b"record\n")
                os.fsync(file.fileno())
                os.chmod(file.fileno(), 0o600)
                time.sleep(0.002)

    with ThreadPoolExecutor() as executor:
        jobs = [executor.submit(run_job) for _ in range(4)]
        try:
            wait_until(lambda: cluster.sum_metric(LIMIT_METRIC, role="meta") >= 4e6, 120,
                       "the mount's reports have set a limit", 0.5)
            yield
        finally:
            is_done.set()
        for job in jobs:
            job.result()


@pytest.mark.in_memory
def test_migrators_have_a_limit_only_while_jobs_run(start_cluster):
    cluster = start_unthrottled_cluster(start_cluster, "256MiB")
    path = cluster.mounts[0] / "cold"
    content = os.urandom(8 << 20)
    path.write_bytes(content)
    assert cluster.sum_metric(LIMIT_METRIC, role="meta") == 0
    with run_jobs(cluster):
        assert migrate_paths("capacity", path)["bytes"] == len(content)
    wait_until(lambda: cluster.sum_metric(LIMIT_METRIC, role="meta") == 0, 30, "the limit ends")
    assert path.read_bytes() == content


@pytest.mark.in_memory
def test_migrator_with_a_limit_reads_several_batches_ahead(start_cluster):
    cluster = start_unthrottled_cluster(start_cluster, "2GiB", "--migrators", 1,
                                        "--depots", "ssd=4,capacity=1,archive=0")
    path = cluster.mounts[0] / "cold"
    path.touch()
    run_exnode("policy", "create", "source", "--copies=1", "--tier=capacity",
               "--mount", cluster.mounts[0])
    run_exnode("policy", "set", path, "source")
    path.write_bytes(os.urandom(8 << 20))
    cluster.add_setting(["migrator0"], "worker_count = 1")
    cluster.add_setting(["capacity-0"], 'added_latency = "10m"')

    def count_read_bytes():
        return cluster.sum_metric(
            'exnode_depot_bytes_total{operation="read",priority="migration"}', tier="capacity")

    with run_jobs(cluster):
        run_exnode("migrate", path, "--policy", "mirror")
        wait_until(lambda: count_read_bytes() > 2 * BATCH_BYTES, 30,
                   "three reads precede the first reply")
