"""ND2: after a restart beside a lost depot, a truncated file never frees its space."""

import os

import pytest

from small_cluster import try_start_processes
from support import LEASE_SECONDS, MIB, check_precondition, known_bug, make_depot_option, wait_until

NODE_NAMES = ("meta0", "meta1", "meta2")


def count_stored_mib(cluster, depot_names):
    return sum(path.stat().st_size for name in depot_names
               for path in cluster.get_data_directory(name).rglob("*")
               if path.is_file() and not path.name.startswith("journal")) // MIB


@known_bug("ND2", is_race=True)
@pytest.mark.parametrize("loses_depot", [pytest.param(True, id="lost_depot"),
                                         pytest.param(False, id="control")])
def test_truncated_file_is_freed(cluster, loses_depot):
    """A power loss follows a truncation, and one of six depots does not return."""
    cluster.create("--no-throttle", "--depot-capacity=512MiB", make_depot_option(6),
                   "--migrators=1", "--meta-shards=1")
    path = cluster.mounts[0] / "file"
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    for _ in range(20):
        os.write(descriptor, os.urandom(MIB))
        os.fsync(descriptor)
    last_segment = cluster.query_json("show", path)["segments"][-1]
    depot_name, *other_names = (fragment["depot"] for fragment in last_segment["fragments"])
    check_precondition(count_stored_mib(cluster, other_names) >= 4, "the depots lack the file")
    os.truncate(path, 0)
    cluster.kill_by_name("mount0", depot_name, *NODE_NAMES)
    try_start_processes(cluster, *NODE_NAMES, *([] if loses_depot else [depot_name]), "mount0")
    assert wait_until(lambda: count_stored_mib(cluster, other_names) == 0, 5 * LEASE_SECONDS, 1), (
        f"stored_mib={count_stored_mib(cluster, other_names)}")
