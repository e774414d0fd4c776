"""NT17: the newest version of a file whose directory was created again after a clock's step."""

import os
import struct

import pytest

from support import make_depot_option, run_command


def set_clock_offset(cluster, offset_seconds):
    for name in "meta0", "meta1", "meta2":
        with open(cluster.directory / "faults" / name / "control", "r+b") as control_file:
            control_file.write(struct.pack("q", offset_seconds))


@pytest.mark.parametrize("offset_seconds", [pytest.param(3600, id="ahead"),
                                            pytest.param(0, id="control")])
def test_restore_takes_newest_version(cluster, offset_seconds):
    cluster.environment = os.environ | {"LD_PRELOAD": str(cluster.binary.parent / "fault_shim.so")}
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    cluster.run_exnode("trash", "enable", ".")
    for content, offset in ("old", offset_seconds), ("new", 0):
        set_clock_offset(cluster, offset)
        run_command("sh", "-ec", f"mkdir work; echo {content} > work/file; rm -r work",
                    cwd=cluster.mounts[0])
    cluster.run_exnode("trash", "restore", "work/file")
    content = (cluster.mounts[0] / "work/file").read_text()
    assert content == "new\n", f"{content=}"


def test_repeated_restore_adds_no_older_tree(cluster):
    cluster.environment = os.environ | {"LD_PRELOAD": str(cluster.binary.parent / "fault_shim.so")}
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    cluster.run_exnode("trash", "enable", ".")
    for name, offset in ("old", 3600), ("new", 0):
        set_clock_offset(cluster, offset)
        run_command("sh", "-ec", f"mkdir work; touch work/{name}; rm -r work",
                    cwd=cluster.mounts[0])
    for _ in range(2):
        cluster.run_exnode("trash", "restore", "work", check=False)
    assert os.listdir(cluster.mounts[0] / "work") == ["new"]
