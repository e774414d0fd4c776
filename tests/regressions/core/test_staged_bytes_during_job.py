"""Staged bytes that are appended to a file while an unlimited job migrates it."""

import re
import time

from support import MIB, check_precondition, make_depot_option, wait_until, write_files


def test_staged_bytes_are_coded(cluster):
    """Staged bytes are coded about 5 s after the file's last write."""
    cluster.create("--meta-shards=1", "--depot-capacity=500MiB",
                   make_depot_option(ssd=3, capacity=1))
    cluster.run_exnode("policy", "create", "source", "--copies=1", "--tier=capacity")
    cluster.run_exnode("policy", "create", "target", "--coding=2+1", "--tier=ssd")
    cluster.run_exnode("policy", "set", ".", "source")
    write_files(cluster.mounts[0] / "large", 1, 48 * MIB)
    cluster.run_exnode("policy", "set", ".", "target")
    cluster.stop_processes("capacity-0", "migrator0", "migrator1")
    path = cluster.get_config_path("capacity-0")
    path.write_text(re.sub("bandwidth_limit = .*", "bandwidth_limit = '1MB/s'", path.read_text()))
    path = cluster.get_config_path("migrator0")
    path.write_text(path.read_text() + "\nworker_count = 32\n")  # Leaves workers idle.
    cluster.start_all()
    check_precondition(wait_until(lambda: cluster.get_health() == "ok", 30), "health is not ok")
    cluster.run_exnode("migrate", "large0", "--policy=target")
    time.sleep(1)

    with open(cluster.mounts[0] / "large0", "ab") as file:
        file.write(b"record")
    is_coded = wait_until(lambda: cluster.query_json("status")["staged_files"] == 0, 15)
    job, = cluster.query_json("job", "list")["jobs"]
    check_precondition(job["state"] == "running", f"{job=}")
    assert is_coded, "the bytes are still staged after 15 s"
