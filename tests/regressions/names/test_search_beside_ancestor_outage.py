"""QM1: a user's calls in a directory of a healthy shard, after a chmod, beside a dead ancestor."""

import os
import time

from names.test_mkdir_during_outage import kill_voters_of_shard_0
from support import (USER_ID, call_with_timeout, create_directory_on_shard, make_depot_option,
                     switch_user)


def test_working_directory_stays_usable_after_own_chmod(cluster):
    cluster.create("--no-throttle", "--meta-nodes=6", "--meta-shards=2", "--migrators=0",
                   make_depot_option(ssd=3))
    parent = create_directory_on_shard(cluster.mounts[0], "parent", 0)
    directory = create_directory_on_shard(parent, "job", 1)
    (directory / "file").touch()
    descriptor = os.open(directory, os.O_RDONLY)
    os.fchmod(descriptor, 0o775)
    kill_voters_of_shard_0(cluster)

    def list_directory():
        os.fchdir(descriptor)
        switch_user(USER_ID)
        time.sleep(1.5)
        return os.listdir(".")

    assert call_with_timeout(list_directory, 15) == ["file"], "the listing waited for shard 0"
