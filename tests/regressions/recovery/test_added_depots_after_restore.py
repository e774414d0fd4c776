"""Depots that joined after a metadata backup."""

import shutil
import time

import pytest

from harness.cluster import get_released_program
from support import make_depot_option, run_command

META_NAMES = ("meta0", "meta1", "meta2")
DEPOT_COUNT = 5


@pytest.mark.upgrade
def test_added_depots_register_after_restore(cluster):
    """Every added depot returns under its stored ID if one metadata node starts late."""
    new_binary = cluster.binary
    cluster.binary = get_released_program(1)
    cluster.create("--no-throttle", "--migrators", 1, make_depot_option(ssd=3))
    cluster.stop()
    for name in META_NAMES:
        run_command("cp", "-a", cluster.get_data_directory(name),
                    cluster.get_data_directory(f"{name}.backup"))
    cluster.binary = new_binary
    cluster.start_all()
    for depot_count in range(4, DEPOT_COUNT + 1):
        cluster.start_all(make_depot_option(ssd=depot_count))

    cluster.stop()
    for name in META_NAMES:
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.get_data_directory(f"{name}.backup").rename(cluster.get_data_directory(name))
    cluster.binary = get_released_program(1)
    cluster.start_process("meta2")
    cluster.binary = new_binary
    for name in META_NAMES[:2]:
        cluster.start_process(name)
    time.sleep(2)  # meta2 confirms the other disks, and keeps the format version from rising.
    cluster.stop_processes("meta2")
    for name in ("ssd-0", "ssd-1", "ssd-2", "ssd-4"):
        cluster.start_process(name)
    time.sleep(4)
    cluster.start_process("ssd-3")
    time.sleep(4)
    for name in ("meta2", "migrator0", "mount0"):
        cluster.start_process(name)
    time.sleep(5)

    states = {depot["name"]: depot["state"] for depot in cluster.query_json("status")["depots"]}
    unreachable_names = cluster.query_json("fsck")["unreachable_depots"]
    assert len(states) == DEPOT_COUNT and not unreachable_names, (
        f"{states=}, {unreachable_names=}; {cluster.read_logs('ssd-4').splitlines()[-1]}")
