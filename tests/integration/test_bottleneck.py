"""Bandwidth limits, and the resource that `status` and `job` name as a job's limit."""

import re
import time

from health_support import set_config
from support import MIB, generate_bytes

from harness.cluster import run_exnode, run_exnode_json, wait_until


def start_job(path, size, *options):
    path.write_bytes(generate_bytes(size, 1))
    [job_id] = run_exnode_json("migrate", path, "--policy", "capacity", *options)["jobs"]
    return job_id


def test_limited_job_copies_a_stripe_at_a_time_and_names_its_limit(shared_cluster, directories):
    stripe_size = 3 * MIB // 2  # An order has four.
    job_id = start_job(directories[0] / "file", 96 * MIB, "--bandwidth-limit", "12MiB/s")
    copied_counts = set()
    for _ in range(100):
        copied_counts.add(
            shared_cluster.sum_metric("exnode_migrator_copied_bytes_total", role="migrator"))
        if sum(count % (2 * stripe_size) == stripe_size for count in copied_counts) >= 2:
            break
        time.sleep(0.05)
    else:
        raise AssertionError(f"no odd stripe counts were observed: {sorted(copied_counts)}")

    result = run_exnode("job", "watch", job_id, "--mount", directories[0])

    assert f"job {job_id} is limited by the job's bandwidth limit" in result.stderr
    assert (directories[1] / "file").read_bytes() == generate_bytes(96 * MIB, 1)
    assert run_exnode_json("status", "--mount", directories[0])["bottleneck"] is None


def test_migrators_export_the_time_of_copies_by_activity(shared_cluster, directories):
    def sum_seconds(activity):
        sample = f'exnode_migrator_copy_seconds_total{{activity="{activity}"}}'
        return shared_cluster.sum_metric(re.escape(sample), role="migrator")

    def count_claims():
        return shared_cluster.sum_metric("exnode_migrator_claim_seconds_count", role="migrator")

    initial_seconds = {activity: sum_seconds(activity) for activity in
                       ["compute", "write_service", "write_transit", "metadata", "bandwidth_limit"]}
    initial_claim_count = count_claims()

    job_id = start_job(directories[0] / "file", 12 * MIB, "--bandwidth-limit", "12MiB/s")
    run_exnode("job", "watch", job_id, "--mount", directories[0])

    assert [activity for activity, seconds in initial_seconds.items()
            if sum_seconds(activity) <= seconds] == []
    wait_until(lambda: count_claims() > initial_claim_count, 20, "an order is counted")


def test_slow_destination_depots_are_named(cluster):
    mount = cluster.mounts[0]
    slow_depots = cluster.list_processes(tier="capacity")[:4]  # Every copyset has one of them.
    for depot in slow_depots:
        set_config(depot, bandwidth_limit="1MB/s")
    cluster.stop()
    cluster.start()
    expected = [{"resource": "destination_depots", "tier": "capacity", "worst": depot["name"]}
                for depot in slow_depots]

    start_job(mount / "file", 200 * MIB)

    wait_until(lambda: run_exnode_json("job", "list", "--mount", mount)["jobs"][0]["bottleneck"]
               in expected, 20, "the job to name a slow depot")
    wait_until(lambda: "the destination depots in tier 'capacity'"
               in run_exnode("status", "--mount", mount).stdout, 20, "status to name the tier")
