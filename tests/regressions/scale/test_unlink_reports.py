"""SC3: the requests that one mount's removals cause on mounts that never saw those files."""

import time

import pytest

from many_mounts import count_events, create_cluster, list_role_processes
from support import known_bug

RENAME_COUNT = 40
MAX_REPORTS_PER_RENAME = 4


@pytest.mark.scale
@known_bug("SC3")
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
