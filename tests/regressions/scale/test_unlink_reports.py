"""SC3: the requests that one mount's removals cause on mounts that never saw those files."""

import os
import time

import pytest

from many_mounts import count_events, create_cluster, list_role_processes
from support import wait_until

RENAME_COUNT = 40
MAX_REPORTS_PER_RENAME = 4


@pytest.mark.scale
@pytest.mark.parametrize("replaces_target", [pytest.param(True, id="replacing_rename"),
                                             pytest.param(False, id="control_new_name")])
def test_removals_cost_no_requests_from_idle_mounts(cluster, replaces_target):
    """Only the mounts that may have opened a removed file report on it."""
    create_cluster(cluster, 1, "--meta-shards=1")
    meta_processes = list_role_processes(cluster, "meta")
    reports_per_rename = {}
    for mount_count in 1, 25, 50, 100:
        cluster.start_all("--mounts", mount_count)
        directory = cluster.mounts[0] / f"job-{mount_count}"
        directory.mkdir()
        time.sleep(1)
        initial_counts = count_events(cluster, meta_processes)
        for number in range(RENAME_COUNT):
            (directory / "new").write_bytes(b"checkpoint")
            (directory / "new").rename(directory / f"saved-{0 if replaces_target else number}")
            time.sleep(0.125)
        counts = count_events(cluster, meta_processes) - initial_counts
        reports_per_rename[mount_count] = counts["report_unlinked"] / RENAME_COUNT
    print(f"{reports_per_rename=}")
    assert reports_per_rename[100] <= MAX_REPORTS_PER_RENAME, f"{reports_per_rename=}"


def test_reports_in_heartbeats_keep_open_file_and_delete_others(cluster):
    """With 10 mounts, a removal causes no request, and only an open file outlasts it."""
    create_cluster(cluster, 10, "--meta-shards=1")
    remover, holder = cluster.mounts[:2]
    meta_processes = list_role_processes(cluster, "meta")
    for mount in cluster.mounts:
        os.listdir(mount)

    def count_inodes():
        usage = os.statvfs(remover)
        return usage.f_files - usage.f_ffree

    initial_inode_count = count_inodes()
    for name in "open", "closed":
        (remover / name).write_bytes(b"content")
    with open(holder / "open", "rb") as file:
        initial_counts = count_events(cluster, meta_processes)
        for name in "open", "closed":
            (remover / name).unlink()
        assert wait_until(lambda: count_inodes() == initial_inode_count + 1, 20)
        report_count = (count_events(cluster, meta_processes) - initial_counts)["report_unlinked"]
        assert report_count < len(cluster.mounts), f"{report_count=}"
        time.sleep(3)
        assert file.read() == b"content"
    assert wait_until(lambda: count_inodes() == initial_inode_count, 20)
