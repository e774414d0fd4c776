"""`exnode fsck` while depots have short outages, one after another."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import MIB, create_directory, make_content, make_depot_option

SILENCE_TIMEOUT_SECONDS = 5


@pytest.mark.parametrize("outage_count", [3, 2], ids=["three_outages", "control"])
def test_fsck_lists_no_readable_file_as_unreadable(cluster, outage_count):
    """No mirrored file is unreadable if one of its three depots runs at every instant."""
    cluster.create("--no-throttle", "--migrators", 1, make_depot_option(ssd=3), lease_seconds=120)
    for index in range(8):
        directory = create_directory(cluster.mounts[0] / f"directory{index}")
        (directory / "file").write_bytes(make_content(index, MIB))
    pids = [cluster.get_processes()[f"ssd-{index}"]["pid"] for index in range(3)]
    with ThreadPoolExecutor(1) as executor:
        os.kill(pids[0], signal.SIGSTOP)
        future = executor.submit(cluster.query_json, "fsck")
        time.sleep(SILENCE_TIMEOUT_SECONDS / 2)
        os.kill(pids[1], signal.SIGSTOP)
        time.sleep(SILENCE_TIMEOUT_SECONDS - 1)
        os.kill(pids[0], signal.SIGCONT)
        time.sleep(1)
        if outage_count == 3:
            os.kill(pids[2], signal.SIGSTOP)
        time.sleep(SILENCE_TIMEOUT_SECONDS)
        os.kill(pids[1], signal.SIGCONT)
        report = future.result()
        os.kill(pids[2], signal.SIGCONT)
    unreadable_paths = [file["path"] for file in report["damaged_files"] if file["unreadable"]]
    assert not unreadable_paths, f"{unreadable_paths=}, {report['unreachable_depots']=}"
