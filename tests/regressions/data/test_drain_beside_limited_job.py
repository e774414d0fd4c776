"""K49: a drain while a job with a bandwidth limit is copying."""

from support import (MIB, check_precondition, create_directory, make_depot_option, wait_until,
                     write_files)


def test_limited_job_leaves_the_only_worker_to_a_drain(cluster):
    """An order of the job has at least one stripe, which takes 157 s at its limit."""
    cluster.create("--no-throttle", "--meta-shards=1", "--migrators=1",
                   make_depot_option(ssd=4, capacity=9, archive=2))
    migrator, = (name for name, process in cluster.get_processes().items()
                 if process["role"] == "migrator")
    cluster.add_setting([migrator], "worker_count = 1")
    cluster.run_exnode("policy", "create", "single", "--copies=1", "--tier=archive")
    cluster.run_exnode("policy", "set", create_directory(cluster.mounts[0] / "drained"), "single")
    write_files(cluster.mounts[0] / "drained/file", 1, MIB)
    write_files(cluster.mounts[0] / "file", 1, 24 * MIB)
    cluster.run_exnode("migrate", "file0", "--policy=capacity", "--bandwidth-limit=10kB/s")

    def has_job_appended():
        return any(cluster.directory.glob("data/capacity-*/allocations/*"))

    check_precondition(wait_until(has_job_appended, 30), "the job has not started a copy")
    depots = cluster.list_fragment_depots("drained/file0")
    cluster.run_exnode("depot", "drain", *depots)
    assert wait_until(lambda: cluster.list_fragment_depots("drained/file0") != depots, 60)
    assert cluster.query_json("job", "list")["jobs"][0]["state"] == "running"
