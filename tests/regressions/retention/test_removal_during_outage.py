"""J32: a removal does not need the shard of an ancestor."""

import os

import pytest

from names.test_mkdir_during_outage import kill_voters_of_shard_0, open_directory_of_shard_1
from support import call_with_timeout, known_bug


@known_bug("J32", is_race=True)
@pytest.mark.parametrize("has_own_period", [False, True], ids=["inherited_period", "control"])
def test_removal_succeeds_without_shard_of_root(cluster, has_own_period):
    directory, _ = open_directory_of_shard_1(cluster)
    os.mknod("file", dir_fd=directory)
    cluster.run_exnode("trash", "enable",
                       os.readlink(f"/proc/self/fd/{directory}") if has_own_period else ".")
    kill_voters_of_shard_0(cluster)
    assert call_with_timeout(lambda: os.unlink("file", dir_fd=directory) or True,
                             60 if has_own_period else 5), "unlink waited for shard 0"
