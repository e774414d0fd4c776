"""A policy that is chosen while an older recursive job is still scanning its tree."""

import os

import pytest

from support import MIB, USER_ID, check_precondition, create_directory, create_file, run_workers

WORKER_COUNT, FILES_PER_WORKER = 8, 3000


@pytest.mark.hard_timeout(600)  # For the set-up; each later step has its own timeout.
@pytest.mark.parametrize("arguments", [("migrate", "tree/dataset", "--policy", "archive", "--wait"),
                                       ("policy", "set", "tree/dataset", "archive")],
                         ids=["migrate", "policy_set"])
def test_older_job_does_not_undo_later_policy(cluster, arguments):
    """A file keeps `archive`, although a job that started earlier reaches it afterwards."""
    cluster.create("--no-throttle", "--meta-shards", 1)
    tree = create_directory(cluster.mounts[0] / "tree")

    def create_files(worker):
        for index in range(FILES_PER_WORKER):
            (tree / f"{worker}-{index}").write_bytes(bytes(1000))

    run_workers(create_files, WORKER_COUNT)
    # The scan visits a directory's files in inode order, so it reaches this one last.
    create_file(tree / "dataset", os.urandom(10 * MIB), USER_ID)

    def get_job():
        return cluster.query_json("job", "list")["jobs"][0]

    job_id = cluster.query_json("migrate", "tree", "--recursive", "--policy", "capacity",
                                "--bandwidth-limit", "100kB/s")["jobs"][0]
    cluster.run_exnode("job", "pause", job_id)
    cluster.run_exnode(*arguments, user=USER_ID)
    check_precondition(get_job()["found_files"] <= WORKER_COUNT * FILES_PER_WORKER,
                       "the scan ended before the policy change")

    cluster.run_exnode("job", "limit", job_id, 0)
    cluster.run_exnode("job", "resume", job_id)
    result = cluster.run_exnode("job", "watch", job_id, check=False)
    assert cluster.query_json("show", "tree/dataset")["policy"] == "archive"
    assert result.returncode == 1 and "superseded" in result.stderr
