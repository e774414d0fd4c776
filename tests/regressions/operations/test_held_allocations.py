"""The allocations that depots hold for a stopped archiver."""

import re
import time

import pytest

from backups import (ARCHIVER, destroy_metadata, erase_data_directory, get_status, list_problems,
                     save_files, wait_for_restore_point, wait_until_healthy)
from support import (MIB, capture_error, check_precondition, find_read_error,
                     make_depot_option, wait_until)

OPTIONS = ("--no-throttle", "--depot-capacity=128MiB", "--archiver")


@pytest.mark.parametrize("first_capacity", [
    pytest.param("512MiB", id="unequal_depots"),
    pytest.param("128MiB", id="control_equal_depots"),
])
def test_held_bytes_fail_no_write_to_empty_file_system(cluster, first_capacity):
    cluster.create(*OPTIONS, make_depot_option(3))
    cluster.stop_processes("ssd-0")
    config_path = cluster.get_config_path("ssd-0")
    config_path.write_text(re.sub(r"(?m)^capacity *=.*$", f'capacity = "{first_capacity}"',
                                  config_path.read_text()))
    cluster.start_process("ssd-0")
    wait_until_healthy(cluster)
    cluster.stop_processes(ARCHIVER)
    path = cluster.mounts[0] / "file"
    for _ in range(5):
        capture_error(path.write_bytes, bytes(32 * MIB))
        path.unlink()
        time.sleep(3)
    time.sleep(10)
    error = capture_error(path.write_bytes, bytes(32 * MIB))
    assert error is None, f"{error=}, backup={get_status(cluster)['backup']}"


@pytest.mark.parametrize("replaced_count", [
    pytest.param(3, id="three_disks"),
    pytest.param(2, id="control_two_disks"),
])
def test_lagging_backup_survives_disk_replacements(cluster, replaced_count):
    """J60. Disks are replaced one at a time, each once `status` reports no degraded segment."""
    cluster.create(*OPTIONS, make_depot_option(3))
    files = save_files(cluster.mounts[0], file_count=6, size=MIB)
    wait_for_restore_point(cluster)
    cluster.stop_processes(ARCHIVER)
    for name in (f"ssd-{index}" for index in range(replaced_count)):
        cluster.kill_by_name(name)
        erase_data_directory(cluster, name)
        cluster.start_process(name)
        time.sleep(3)
        check_precondition(wait_until(lambda: all(
            "backup" in summary for summary in list_problems(cluster)), 30),
            f"the repair has not ended: {list_problems(cluster)}")
    check_precondition(not any(find_read_error(*item) for item in files.items()),
                       "a file is unreadable before the restore")
    backup_state = get_status(cluster)["backup"]["state"]
    destroy_metadata(cluster)
    result = cluster.run_exnode("cluster", "restore", cluster.directory, check=False)
    if result.returncode != 0 and "outdated" in result.stderr:
        return
    cluster.start_all()
    errors = [find_read_error(*item) for item in files.items()]
    assert not any(errors), f"{errors=}, {backup_state=}"
