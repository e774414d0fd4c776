"""RT14: a trash period that is set while another mount is paused inside `unlink`."""

import os
import random
import signal
import threading
import time

import pytest

from support import create_directory, make_depot_option

ROUND_COUNT = 12
FILE_COUNT = 200


def remove_files(directory):
    for index in range(FILE_COUNT):
        (directory / str(index)).unlink()


@pytest.mark.parametrize("enables_in_pause", [pytest.param(True, id="enabled_in_pause"),
                                              pytest.param(False, id="control")])
def test_file_that_exists_after_enable_reaches_trash(cluster, enables_in_pause):
    """Each file that still exists after `trash enable` has returned is kept when it is removed."""
    cluster.create("--no-throttle", "--depot-capacity=64MiB", make_depot_option(3), mount_count=2,
                   lease_seconds=20)
    root, other_root = cluster.mounts
    pid = cluster.get_processes()["mount1"]["pid"]
    cluster.run_exnode("trash", "enable", create_directory(root / "unrelated"))
    lost_paths = []
    for round_index in range(ROUND_COUNT):
        directory = create_directory(root / f"d{round_index}")
        for index in range(FILE_COUNT):
            (directory / str(index)).touch()
        if not enables_in_pause:
            cluster.run_exnode("trash", "enable", directory)
        thread = threading.Thread(target=remove_files, args=(other_root / directory.name,))
        thread.start()
        time.sleep(random.uniform(0.02, 0.05))
        os.kill(pid, signal.SIGSTOP)
        cluster.run_exnode("trash", "enable", directory)
        time.sleep(1)
        existing_paths = {str(path) for path in directory.iterdir() if path.exists()}
        os.kill(pid, signal.SIGCONT)
        thread.join()
        entries = cluster.query_json("trash", "list", directory)["entries"]
        lost_paths += existing_paths - {entry["path"] for entry in entries}
    assert not lost_paths, f"{len(lost_paths)} files in {ROUND_COUNT} rounds: {lost_paths[:2]}"
