"""NO4: the age of a backup that has no restore point grows while the archiver fails to copy."""

import os
import re
import time

import pytest

from harness.backup import get_backup
from harness.cluster import fetch_metrics
from support import (KIB, check_precondition, create_directory_on_shard, make_depot_option,
                     run_command, wait_until)

ARCHIVER = "archiver0"
WAIT_SECONDS = 12


def get_alert_input(cluster):
    """Returns max(exnode_meta_backup_age_seconds), on which ExnodeBackupLagging fires."""
    return max(float(sample) for node in cluster.list_processes(role="meta")
               for sample in re.findall(r"^exnode_meta_backup_age_seconds\S* (\S+)$",
                                        fetch_metrics(node["metrics_address"]), re.M))


@pytest.mark.parametrize("keeps_running", [
    pytest.param(True, id="retrying_archiver"), pytest.param(False, id="control_stopped_archiver")])
def test_backup_age_grows_without_a_restore_point(cluster, keeps_running):
    cluster.create("--no-throttle", "--archiver", "--meta-shards=2", "--depot-capacity=128MiB",
                   make_depot_option(3))
    cluster.stop_processes(ARCHIVER)
    cluster.run_exnode("archiver", "detach")
    for shard in range(2):  # Each shard exceeds the archiver's buffer of 4 MiB.
        directory = create_directory_on_shard(cluster.mounts[0], str(shard), shard)
        for index in range(120):
            (path := directory / str(index)).touch()
            os.setxattr(path, "user.value", os.urandom(60 * KIB))
    run_command("mount", "-t", "tmpfs", "-o", "size=2M,mode=700", "tmpfs",
                cluster.get_data_directory(ARCHIVER))
    cluster.start_process(ARCHIVER)
    check_precondition(wait_until(lambda: get_backup(cluster)["state"] == "copying", 30),
                       f"{get_backup(cluster)=}")
    if not keeps_running:
        cluster.kill_by_name(ARCHIVER)
    time.sleep(WAIT_SECONDS)
    check_precondition(get_backup(cluster)["state"] == "copying", f"{get_backup(cluster)=}")
    assert get_alert_input(cluster) >= WAIT_SECONDS - 2
