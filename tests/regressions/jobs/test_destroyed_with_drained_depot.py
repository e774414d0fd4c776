"""A job on a file whose copies are destroyed by two different causes."""

import shutil
import time

import pytest

from support import (KIB, LEASE_SECONDS, check_precondition, format_result, make_content,
                     make_depot_option, wait_until)

CONTENT = make_content("file", 256 * KIB)


def corrupt_copy(cluster, name):
    """Inverts one bit of CONTENT on depot `name`."""
    pattern = CONTENT[128 * KIB:][:32]
    for path in (cluster.get_data_directory(name) / "allocations").iterdir():
        offset = path.read_bytes().find(pattern)
        if offset >= 0:
            with open(path, "r+b") as file:
                file.seek(offset)
                file.write(bytes([pattern[0] ^ 1]))


@pytest.mark.parametrize("fault", ["drained", "replaced", "corrupt"],
                         ids=["drained", "replaced", "control"])
def test_job_fails_on_destroyed_file(cluster, fault):
    """A job fails and names a file with two corrupt copies, whose third copy has `fault`."""
    cluster.create("--no-throttle", "--meta-shards=1", "--migrators=1", "--depot-capacity=500MiB",
                   make_depot_option(ssd=3, capacity=9))
    (cluster.mounts[0] / "file").write_bytes(CONTENT)
    cluster.stop_processes("migrator0")  # A repair would hide the order of the faults.
    time.sleep(LEASE_SECONDS)
    corrupt_copy(cluster, "ssd-0")
    corrupt_copy(cluster, "ssd-1")
    if fault == "corrupt":
        corrupt_copy(cluster, "ssd-2")
    elif fault == "replaced":
        cluster.stop_processes("ssd-2")
        shutil.rmtree(cluster.get_data_directory("ssd-2"))
        cluster.start_process("ssd-2")
    else:
        cluster.kill_by_name("ssd-2")
        check_precondition(wait_until(lambda: any(
            depot["state"] == "lost" for depot in cluster.query_json("status")["depots"]), 20),
            "ssd-2 is not lost")
        cluster.run_exnode("depot", "drain", "ssd-2", check=False)
    cluster.start_process("migrator0")
    result = cluster.run_exnode("migrate", "file", "--policy=capacity", "--wait", timeout=70,
                                check=False)
    assert result.returncode == 1, (
        f"{format_result(result)}; {cluster.run_exnode('status', check=False).stdout}")
