"""NT12: a schedule of the release of format version 4, after the upgrade."""

import os
import struct
import time

import pytest

from backups import create_released_cluster, upgrade_processes, wait_for_format_version
from support import check_precondition, make_depot_option, wait_until

NODE_NAMES = ("meta0", "meta1", "meta2")


@pytest.mark.upgrade
@pytest.mark.parametrize("offset_days", [pytest.param(2, id="ahead"),
                                         pytest.param(0, id="control")])
def test_clock_jump_deletes_no_scheduled_snapshot(cluster, offset_days):
    def list_names():
        return [entry["name"] for entry in cluster.query_json("snapshot", "list")["snapshots"]]

    cluster.environment = os.environ | {"LD_PRELOAD": str(cluster.binary.parent / "fault_shim.so")}
    create_released_cluster(cluster, 4, "--no-throttle", "--depot-capacity=128MiB",
                            make_depot_option(3))
    cluster.run_exnode("snapshot", "schedule", "daily", "--every", "1d", "--keep", "1")
    check_precondition(wait_until(list_names, 30), "the schedule has created no snapshot")
    names = list_names()
    upgrade_processes(cluster, *NODE_NAMES)
    wait_for_format_version(cluster)
    time.sleep(2)
    for name in NODE_NAMES:
        with open(cluster.directory / "faults" / name / "control", "r+b") as control_file:
            control_file.write(struct.pack("q", offset_days * 86400))
    time.sleep(3)
    assert list_names() == names, f"{names=}, now {list_names()}"
