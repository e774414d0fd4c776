"""Files that a job left underprotected at format version 1."""

import time

import pytest

from harness.cluster import get_released_program
from support import MIB, check_precondition, make_depot_option, wait_until, write_files


@pytest.mark.upgrade
def test_status_counts_files_of_job_cancelled_before_upgrade(cluster):
    new_binary, cluster.binary = cluster.binary, get_released_program(1)
    cluster.create("--no-throttle", "--migrators", 1, make_depot_option(ssd=4))
    cluster.run_exnode("policy", "create", "four", "--copies", 4, "--tier", "ssd")
    write_files(cluster.mounts[0] / "file", 8, MIB)
    job = cluster.query_json("migrate", ".", "--policy", "four", "--recursive",
                             "--bandwidth-limit", "10kB/s")["jobs"][0]
    check_precondition(wait_until(lambda: all(
        cluster.query_json("show", f"file{index}")["policy"] == "four" for index in range(8)), 30),
        "the job has not reached all files")
    cluster.run_exnode("job", "cancel", job)
    time.sleep(2)
    cluster.stop()
    cluster.binary = new_binary
    cluster.start_all()
    expected_count = sum(cluster.query_json("show", f"file{index}")["health"] == "underprotected"
                         for index in range(8))
    check_precondition(expected_count > 0, "all files were migrated")
    assert wait_until(
        lambda: cluster.query_json("status")["unfinished_files"] == expected_count, 60)
    assert cluster.get_health() == "warning"
