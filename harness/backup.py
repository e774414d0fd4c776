"""The metadata backup of a local cluster that was started with --archiver."""

import time

from harness.cluster import Cluster, Json, poll_status, wait_until
from harness.faults import erase_disk


def get_backup(cluster: Cluster) -> Json:
    """Return `backup` from `exnode status`, which omits it while shard 0 does not answer."""
    backup: Json = poll_status(cluster.mounts[0]).get("backup", {"state": "unknown"})
    return backup


def wait_for_restore_point(cluster: Cluster, timeout: float = 60) -> None:
    """Wait until the backup includes every change that has returned."""
    def is_archived() -> bool:
        elapsed_seconds = time.monotonic() - start_time
        backup = get_backup(cluster)
        return bool(backup["state"] == "current" and backup["age_seconds"] < elapsed_seconds)

    start_time = time.monotonic()
    wait_until(is_archived, timeout, "the archiver has stored a new restore point")


def destroy_metadata(cluster: Cluster) -> None:
    """Kill every daemon at once, and erase the disks of all metadata nodes."""
    cluster.kill_processes(cluster.list_processes(running=True))
    cluster.stop()
    for node in cluster.list_processes(role="meta"):
        erase_disk(node)
