"""QO6: `exnode status` calls a restorable backup `lagging`."""

from backups import (ARCHIVER, destroy_metadata, get_status, restore_cluster, save_files,
                     wait_for_restore_point)
from support import check_precondition, find_read_error, make_depot_option, wait_until


def test_restorable_backup_is_lagging(cluster):
    shard_count = 3
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3), "--archiver",
                   "--meta-shards=2")
    contents = save_files(cluster.mounts[0], 4, 1000)
    wait_for_restore_point(cluster)
    cluster.stop_processes(ARCHIVER)
    cluster.run_exnode("meta", "shards", shard_count, "--mount", cluster.mounts[0])
    check_precondition(wait_until(lambda: get_status(cluster).get("shards") == shard_count, 30),
                       f"{shard_count=} was not reached")
    wait_until(lambda: get_status(cluster)["backup"]["state"] == "lagging", 30)
    status = get_status(cluster)
    destroy_metadata(cluster)
    restore_cluster(cluster)
    check_precondition(not any(find_read_error(*item) for item in contents.items()),
                       "the backup was not restorable")
    assert status["backup"]["state"] == "lagging", status["problems"]
