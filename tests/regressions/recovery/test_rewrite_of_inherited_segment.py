"""ND1, ND6: the bytes of a segment that a lost depot keeps open are rewritten."""

import os

import pytest

from small_cluster import try_start_processes
from support import KIB, find_read_error, make_content, make_depot_option, wait_until

CONTENT = make_content("file", 100 * KIB)


@pytest.mark.parametrize("cancels_job", [pytest.param(True, id="cancelled_job"),
                                         pytest.param(False, id="own_policy")])
def test_rewrite_restores_three_copies(cluster, cancels_job):
    """A cancelled job has left the file under a policy with one copy, but with its old bytes."""
    def list_depots():
        return cluster.list_fragment_depots(path)

    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--migrators=1", "--meta-nodes=1",
                   "--meta-shards=1", make_depot_option(5))
    cluster.run_exnode("policy", "create", "single", "--tier", "ssd", "--copies", 1)
    cluster.stop_processes("migrator0")
    path = cluster.mounts[0] / "file"
    with open(path, "wb", buffering=0) as file:
        file.write(CONTENT)
        os.fsync(file.fileno())
    if cancels_job:
        job = cluster.query_json("migrate", path, "--policy", "single")["jobs"][0]
        assert wait_until(lambda: cluster.query_json("show", path)["policy"] == "single", 30)
        cluster.run_exnode("job", "cancel", job)
    lost_name = list_depots()[0]
    cluster.kill_by_name("mount0", lost_name, "meta0")
    try_start_processes(cluster, "meta0", "migrator0", "mount0")
    assert wait_until(lambda: lost_name not in list_depots(), 60), "the file is not rewritten"
    assert len(list_depots()) == 3
    assert find_read_error(path, CONTENT) is None
