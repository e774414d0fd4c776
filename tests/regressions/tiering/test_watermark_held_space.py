"""A watermark stops at `low`, also while depots hold the evicted bytes for a stopped archiver."""

import time

import pytest

from backups import ARCHIVER, get_status, save_files, wait_for_restore_point
from support import MIB, check_precondition, make_depot_option, wait_until

RULES = """
[[watermark]]
tier = "ssd"
high = "60%"
low = "50%"
policy = "capacity"
"""


def count_hot_files(cluster, paths):
    return sum(cluster.query_json("show", path)["policy"] == "mirror" for path in paths)


@pytest.mark.parametrize("is_archiver_stopped", [
    pytest.param(True, id="archiver_stopped"),
    pytest.param(False, id="control_archiver_running"),
])
def test_watermark_keeps_files_below_low(cluster, is_archiver_stopped):
    """The tier has space for 64 files and gets 41, so about 32 stay."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3, 9),
                   "--archiver")
    paths = save_files(cluster.mounts[0], file_count=41, size=2 * MIB)
    wait_for_restore_point(cluster)
    if is_archiver_stopped:
        cluster.stop_processes(ARCHIVER)
    (rules_path := cluster.directory / "rules.toml").write_text(RULES)
    cluster.run_exnode("rules", "apply", rules_path)
    check_precondition(wait_until(lambda: count_hot_files(cluster, paths) < len(paths), 30),
                       "the watermark moves no file")
    deadline = time.monotonic() + 85
    while (hot_count := count_hot_files(cluster, paths)) >= 22 and time.monotonic() < deadline:
        time.sleep(3)
    assert hot_count >= 22, f"{hot_count=}, backup={get_status(cluster)['backup']}"
