"""SC6: the cost of jobs that have nothing to do."""

import time

import pytest

from many_mounts import count_events, create_cluster, list_role_processes, read_cpu_seconds
from support import USER_ID, create_directory, create_file, measure_seconds, wait_until

JOB_COUNT, SHARD_COUNT, SAMPLE_SECONDS = 64, 24, 5
MAX_REQUESTS_PER_SECOND = 1000


def create_cluster_with_jobs(cluster, shard_count, action):
    """Applies `action` to each of JOB_COUNT recursive jobs, and leaves the migrator stopped."""
    create_cluster(cluster, 1, f"--meta-shards={shard_count}")
    cluster.run_exnode("policy", "create", "coded", "--tier", "ssd", "--coding", "2+2")
    cluster.stop_processes("migrator0")  # No job ends before its pause.
    for index in range(JOB_COUNT):
        directory = create_directory(cluster.mounts[0] / str(index), USER_ID)
        create_file(directory / "file", b"content", USER_ID)
        job = cluster.query_json("migrate", directory, "--policy", "coded", "--recursive",
                                 user=USER_ID)
        cluster.run_exnode("job", action, job["jobs"][0], user=USER_ID)


@pytest.mark.scale
def test_resumed_jobs_share_their_tables(cluster):
    """A new leader sends the job table to a shard a few times, and not once for each job."""
    create_cluster_with_jobs(cluster, 4, "pause")
    cluster.kill_processes(list_role_processes(cluster, "meta"))
    cluster.start_processes(list_role_processes(cluster, "meta"))

    def count_requests():
        return count_events(cluster, list_role_processes(cluster, "meta"))

    assert wait_until(lambda: count_requests()["get_job_progress"] >= 4 * JOB_COUNT, 60)
    assert 0 < count_requests()["set_shard_jobs"] < JOB_COUNT


@pytest.mark.scale
@pytest.mark.parametrize("action", [pytest.param("pause", id="paused_jobs"),
                                    pytest.param("cancel", id="control_cancelled_jobs")])
def test_paused_jobs_cause_no_polling(cluster, action):
    """One user's 64 paused jobs, of one file each, leave the metadata nodes idle."""
    create_cluster_with_jobs(cluster, SHARD_COUNT, action)
    cluster.start_process("migrator0")
    time.sleep(3)
    meta_processes = list_role_processes(cluster, "meta")

    def sum_cpu_seconds():
        return sum(read_cpu_seconds(process["pid"]) for process in meta_processes)

    initial_counts, initial_cpu_seconds = count_events(cluster, meta_processes), sum_cpu_seconds()
    seconds = measure_seconds(time.sleep, SAMPLE_SECONDS)
    core_count = (sum_cpu_seconds() - initial_cpu_seconds) / seconds
    counts = count_events(cluster, meta_processes) - initial_counts
    requests_per_second = round((counts["get_job_progress"] + counts["wait_for_job"]) / seconds)
    summary = f"{requests_per_second=}, {core_count=:.2f}"
    print(summary)
    assert requests_per_second <= MAX_REQUESTS_PER_SECOND, summary
