"""Depots that restart while shard 0 has no majority."""

import itertools
import os
import time

from support import LEASE_SECONDS, MIB, check_precondition, make_depot_option, wait_until

SHARD_COUNT = 5
DEPOT_NAMES = [f"ssd-{index}" for index in range(3)]


def test_other_shard_frees_space(cluster):
    """A file of an available shard is freed, although the depots cannot register."""
    cluster.create("--meta-nodes=5", f"--meta-shards={SHARD_COUNT}", "--migrators=1",
                   make_depot_option(ssd=3))
    shards = {node["name"]: set(node["shards"])
              for node in cluster.query_json("status")["meta_nodes"]}
    first, second = min(itertools.combinations((name for name in shards if 0 in shards[name]), 2),
                        key=lambda pair: len(shards[pair[0]] & shards[pair[1]]))
    for index in range(100):
        (directory := cluster.mounts[0] / str(index)).mkdir()
        if directory.stat().st_ino >> 48 not in shards[first] & shards[second]:
            break
    descriptor = os.open(directory, os.O_RDONLY)
    cluster.kill_by_name(first, second)
    for name in DEPOT_NAMES:
        cluster.stop_processes(name)
        cluster.start_process(name, check=False)
    time.sleep(3)

    def count_stored_bytes():
        try:
            return sum(map(os.path.getsize, cluster.directory.glob("data/*/allocations/*")))
        except FileNotFoundError:
            return count_stored_bytes()

    with open(os.open("file", os.O_WRONLY | os.O_CREAT, dir_fd=descriptor), "wb") as file:
        file.write(os.urandom(16 * MIB))
    check_precondition(count_stored_bytes() >= 48 * MIB, "the file was not stored")
    os.unlink("file", dir_fd=descriptor)
    assert wait_until(lambda: count_stored_bytes() == 0, 6 * LEASE_SECONDS), (
        f"{count_stored_bytes()} bytes remain 6 lease periods after the unlink")
