"""RC4: renames on a mount of release 1fbb2f0 during a scan."""

import os
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import get_released_program
from support import capture_error, make_depot_option, run_command

DEPTH, SCAN_COUNT = 12, 5


@pytest.mark.upgrade
@pytest.mark.parametrize("is_old_mount", [pytest.param(True, id="old_mount"),
                                          pytest.param(False, id="control_current_mount")])
def test_rename_inside_tree_succeeds_during_scan(cluster, is_old_mount):
    """Both names are inside the tree, so no rename crosses the project's boundary."""
    def rename_repeatedly():
        outcomes, (source, target) = Counter(), paths
        while not is_done.is_set():
            outcomes[error := capture_error(os.rename, source, target)] += 1
            if error is None:
                source, target = target, source
        return outcomes

    cluster.create("--no-throttle", "--depot-capacity=64MiB", make_depot_option(3), mount_count=2)
    if is_old_mount:
        cluster.stop_processes("mount1")
        run_command(get_released_program(3), "cluster", "start", cluster.directory,
                    "mount1")
    tree = cluster.mounts[1] / "lab"
    (deep_directory := tree.joinpath(*["d"] * DEPTH)).mkdir(parents=True)
    paths = (tree / "result", deep_directory / "result")
    paths[0].touch()
    is_done = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        renamer = executor.submit(rename_repeatedly)
        try:
            for _ in range(SCAN_COUNT):
                cluster.run_exnode("project", "create", "lab", "lab")
                cluster.run_exnode("project", "delete", "lab")
        finally:
            is_done.set()
    assert set(renamer.result()) == {None}, f"outcomes={renamer.result()}"
