"""`meta recover` on a survivor whose wall clock is slow."""

import os
import shutil
import struct
import time

from support import MIB, check_precondition, find_read_error, make_content, make_depot_option

META_NAMES = ("meta0", "meta1", "meta2")


def set_clock_offset(cluster, name, offset_seconds):
    with open(cluster.directory / "faults" / name / "control", "r+b", buffering=0) as file:
        file.write(struct.pack("q", offset_seconds))


def test_running_depots_follow_recovered_map(cluster):
    """Depots that ran through the recovery accept the key of a later `key rotate`."""
    os.environ["LD_PRELOAD"] = str(cluster.binary.with_name("fault_shim.so"))
    cluster.create("--no-throttle", "--migrators", 1, "--meta-shards", 1, make_depot_option(ssd=3))
    set_clock_offset(cluster, "meta0", -600)
    path, content = cluster.mounts[0] / "file", make_content("file", MIB)
    path.write_bytes(content)
    time.sleep(2)
    cluster.stop_processes("mount0", "migrator0")
    cluster.kill_by_name("meta0")
    time.sleep(5)  # The survivor misses only the map that lists it as down.
    cluster.kill_by_name(*META_NAMES)

    cluster.run_exnode("meta", "recover", cluster.get_config_path("meta0"), "--accept-data-loss")
    cluster.start_process("meta0")
    for name in META_NAMES[1:]:
        shutil.rmtree(cluster.get_data_directory(name))
    cluster.start_all()
    time.sleep(2)
    cluster.run_exnode("meta", "resume-reclamation", "--accept-data-loss", cwd=cluster.mounts[0])
    check_precondition(cluster.get_processes()["meta0"]["leader_of"], "meta0 is not the leader")
    cluster.run_exnode("key", "rotate", "--grace-period", "1s")

    health = cluster.get_health()
    error = find_read_error(path, content)
    assert error is None, f"a read gave {error}; {health=}"
