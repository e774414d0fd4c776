"""TQ2: a tier's quota counts only the bytes that a cancelled job has left there."""

import os

from support import MIB, create_directory, make_depot_option, wait_until


def test_overwritten_bytes_leave_the_former_tier(cluster):
    def get_charged_bytes():
        quota, = cluster.query_json("quota", "list", "--project", "lab")["quotas"]
        return quota["tiers"]["ssd"]["bytes"]

    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--migrators=0",
                   make_depot_option(ssd=3, capacity=3))
    cluster.run_exnode("policy", "create", "other", "--tier", "capacity", "--copies", 3)
    path = create_directory(cluster.mounts[0] / "lab") / "file"
    cluster.run_exnode("project", "create", "lab", "lab")
    cluster.run_exnode("quota", "set", "--project", "lab", "--tier", "ssd", "--bytes", "3MiB")
    path.write_bytes(bytes(2 * MIB))
    job, = cluster.query_json("migrate", path, "--policy", "other")["jobs"]
    assert wait_until(lambda: cluster.query_json("show", path)["policy"] == "other", 30)
    cluster.run_exnode("job", "cancel", job)
    assert get_charged_bytes() == 2 * MIB
    for offset, expected_bytes in (0, MIB), (0, MIB), (MIB, 0):
        with open(path, "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), os.urandom(MIB), offset)
        assert get_charged_bytes() == expected_bytes, f"{offset=}"
