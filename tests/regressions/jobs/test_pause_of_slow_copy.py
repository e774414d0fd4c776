"""A pause or a new limit of a job whose orders take many seconds."""

import os
import re
import time

from harness.cluster import fetch_metrics, sum_samples
from support import MIB, check_precondition, make_depot_option, wait_until


def create_slow_file(cluster):
    """Returns the content of `file`, whose only copy takes 8 s to read, and its first order 3 s."""
    cluster.create("--meta-shards=1", "--depot-capacity=500MiB",
                   make_depot_option(ssd=3, capacity=1))
    cluster.run_exnode("policy", "create", "source", "--copies=1", "--tier=capacity")
    cluster.run_exnode("policy", "set", ".", "source")
    content = os.urandom(8 * MIB)
    (cluster.mounts[0] / "file").write_bytes(content)
    cluster.stop_processes("capacity-0")
    path = cluster.get_config_path("capacity-0")
    path.write_text(re.sub("bandwidth_limit = .*", "bandwidth_limit = '1MB/s'", path.read_text()))
    cluster.start_all()
    check_precondition(wait_until(lambda: cluster.get_health() == "ok", 30), "health is not ok")
    return content


def pause_after_first_read(cluster):
    """Returns the ID of a paused job, and a function that counts the source depot's bytes."""
    address = cluster.get_processes()["capacity-0"]["metrics_address"]

    def count_served_bytes():
        return sum_samples(fetch_metrics(address), "exnode_depot_bytes_total")

    job_id, = cluster.query_json("migrate", "file", "--policy=mirror")["jobs"]
    check_precondition(wait_until(count_served_bytes, 30, 0.05), "the job has read nothing")
    cluster.run_exnode("job", "pause", job_id)
    return job_id, count_served_bytes


def test_lower_limit_ends_current_copies(cluster):
    create_slow_file(cluster)
    job_id, = cluster.query_json("migrate", "file", "--policy=mirror")["jobs"]
    time.sleep(1)
    cluster.run_exnode("job", "limit", job_id, "10kB/s")
    time.sleep(15)
    job = cluster.query_json("job", "list")["jobs"][0]
    assert job["state"] == "running" and job["bytes"] < 4 * MIB, job


def test_pause_ends_current_copies(cluster):
    content = create_slow_file(cluster)

    def get_job():
        return cluster.query_json("job", "list")["jobs"][0]

    job_id, _ = pause_after_first_read(cluster)
    time.sleep(15)
    assert (get_job()["state"], get_job()["bytes"], get_job()["reason"]) == ("paused", 0, "")

    cluster.run_exnode("job", "resume", job_id)
    assert wait_until(lambda: get_job()["state"] == "succeeded", 90)
    assert (cluster.mounts[0] / "file").read_bytes() == content


def test_pause_ends_reads_on_source_depot(cluster):
    """The depot counts a read when it starts to serve it."""
    create_slow_file(cluster)
    _, count_served_bytes = pause_after_first_read(cluster)
    time.sleep(1.5)
    byte_count = count_served_bytes()
    assert not wait_until(lambda: count_served_bytes() > byte_count, 8)
