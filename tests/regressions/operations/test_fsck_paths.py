"""`fsck` says where each unreadable file is, so that the operator can end the critical state."""

import pytest

from backups import erase_data_directory, get_status, list_names
from support import MIB, check_precondition, make_depot_option, wait_until


@pytest.mark.parametrize("holder", ["snapshot", "trash", pytest.param(None, id="control_live")])
def test_fsck_names_unreadable_file(cluster, holder):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    path = cluster.mounts[0] / "results.dat"
    path.write_bytes(bytes(MIB))
    if holder == "snapshot":
        cluster.run_exnode("snapshot", "create", "daily")
    if holder == "trash":
        cluster.run_exnode("trash", "enable", ".")
    depots = list_names(cluster, "depot")
    cluster.kill_by_name(*depots)
    for name in depots:
        erase_data_directory(cluster, name)
        cluster.start_process(name)
    inode = path.stat().st_ino
    if holder is not None:  # The runbook: restore the listed files from elsewhere.
        (new_path := path.with_suffix(".new")).write_bytes(bytes(MIB))
        new_path.rename(path)
    check_precondition(wait_until(lambda: get_status(cluster).get("unavailable_segments"), 20),
                       "status reports no unreadable segment")
    if holder == "snapshot":  # The deletion of `inode` passes its extents to a version inode.
        check_precondition(wait_until(lambda: inode not in (
            file["inode"] for file in cluster.query_json("fsck")["damaged_files"]), 30),
            f"the replaced {inode=} was not deleted")
    output = cluster.run_exnode("fsck", check=False).stdout
    lines = [line for line in output.splitlines() if line.startswith("unreadable file")]
    assert lines and all("results.dat" in line for line in lines), lines
