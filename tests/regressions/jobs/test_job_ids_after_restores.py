"""One backup of the metadata is restored several times, with a job after each restore."""

import shutil

import pytest

from support import check_precondition, make_depot_option, run_command, wait_until

RESTORE_COUNT = 4


@pytest.mark.parametrize("case", ["immediate_acceptance", "delayed_acceptance"])
def test_job_ids_keep_rising(cluster, case):
    """Shards that were not restored refuse a job whose ID is below that of a file's last job."""
    cluster.create("--no-throttle", "--meta-shards=1", make_depot_option(ssd=3))
    directories = [cluster.get_data_directory(f"meta{index}") for index in range(3)]
    cluster.stop()
    for directory in directories:
        run_command("cp", "-a", directory, directory.with_suffix(".backup"))
    cluster.start_all()
    job_ids = []

    def start_job():
        return cluster.query_json("migrate", ".", "--policy=mirror", "--recursive")["jobs"]

    for _ in range(RESTORE_COUNT):
        (cluster.mounts[0] / "lost").write_bytes(b"lost")
        cluster.stop()
        for directory in directories:
            shutil.rmtree(directory)
            run_command("cp", "-a", directory.with_suffix(".backup"), directory)
        cluster.start_all()
        check_precondition(wait_until(lambda: cluster.get_health() == "critical", 30),
                           "the rollback was not reported")
        if case == "delayed_acceptance":
            start_job()  # Makes the IDs jump at the mark too.
        cluster.run_exnode("meta", "resume-reclamation", "--accept-data-loss",
                           cwd=cluster.mounts[0])
        job_ids += start_job()
    assert job_ids == sorted(set(job_ids))
