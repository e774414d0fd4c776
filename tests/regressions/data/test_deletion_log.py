"""A depot's log says that it deleted allocations."""

from support import MIB, make_depot_option, wait_until, write_files


def test_depot_logs_deleted_allocations(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=3))
    write_files(cluster.mounts[0] / "file", 1, 5 * MIB)
    (cluster.mounts[0] / "file0").unlink()
    assert wait_until(lambda: "deleted released allocations: count=" in cluster.read_logs("ssd-0"),
                      60)
