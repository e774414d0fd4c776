"""NO1: concurrent `quota set` commands for different limits of one user all take effect."""

import pytest

from support import make_depot_option, run_workers

LIMIT_OPTIONS = [("--bytes", "1GB"), ("--inodes", "5"), ("--tier", "ssd", "--bytes", "1MB")]
USER_IDS = range(2001, 2041)


@pytest.mark.parametrize("is_concurrent", [
    pytest.param(True, id="concurrent"), pytest.param(False, id="control_sequential")])
def test_every_confirmed_limit_is_stored(cluster, is_concurrent):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    for user_id in USER_IDS:
        def set_limit(index):
            cluster.run_exnode("quota", "set", "--user", user_id, *LIMIT_OPTIONS[index])

        if is_concurrent:
            run_workers(set_limit, len(LIMIT_OPTIONS))
        else:
            for index in range(len(LIMIT_OPTIONS)):
                set_limit(index)
    complete_ids = [quota["id"] for quota in cluster.query_json("quota", "list")["quotas"]
                    if quota["byte_limit"] and quota["inode_limit"] and quota.get("tiers")]
    assert complete_ids == list(USER_IDS)
