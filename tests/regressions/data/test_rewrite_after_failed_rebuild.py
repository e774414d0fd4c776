"""NC2: after the loss of one depot, rewrites of degraded segments take users' space."""

import pytest

from support import MIB, capture_error, make_depot_option, wait_until, write_files


@pytest.mark.parametrize("file_count", [108, 80], ids=["rebuild_does_not_fit", "control"])
def test_rebuild_leaves_space_for_writes(cluster, file_count):
    """The tier is 86% (control: 63%) full and has no dead byte. No segment is endangered."""
    cluster.create("--no-throttle", "--meta-shards=1", "--depot-capacity=64MiB",
                   make_depot_option(ssd=6))
    mount = cluster.mounts[0]
    write_files(mount / "file", file_count, MIB)
    cluster.kill_processes(cluster.list_processes(role="depot")[:1])

    def is_full_or_rebuilt():
        status = cluster.run_exnode("status", "--depots", check=False).stdout
        return "writes fail" in status or (" lost " in status and "lack a fragment" not in status)

    wait_until(is_full_or_rebuilt, 90, interval=1)
    assert capture_error(write_files, mount / "new", 1, 2 * MIB) is None
