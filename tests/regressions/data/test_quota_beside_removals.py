"""A write within its owner's quota succeeds beside that owner's short-lived files."""

import os
import random
import time

import pytest

from support import (USER_ID, capture_error, create_directory_on_shard, known_bug,
                     make_depot_option, run_workers, switch_user, write_synced_file)

SHARD_COUNT = 4


@pytest.mark.scale
@known_bug("VQ5", is_race=True)
def test_write_within_quota_succeeds(cluster):
    """Each of four workers has at most one file of 100 kB."""
    cluster.create("--no-throttle", f"--meta-shards={SHARD_COUNT}", "--migrators=0",
                   make_depot_option(3))
    directories = [create_directory_on_shard(cluster.mounts[0], str(shard), shard)
                   for shard in range(SHARD_COUNT)]
    for directory in directories:
        directory.chmod(0o777)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", "600KB")

    def run_worker(index):
        switch_user(USER_ID)
        generator, errors, deadline = random.Random(index), [], time.monotonic() + 12
        while time.monotonic() < deadline:
            path = generator.choice(directories) / f"{index}-{len(errors)}"
            errors.append(capture_error(write_synced_file, path, bytes(100000)))
            capture_error(os.unlink, path)
        return set(errors)

    assert set.union(*run_workers(run_worker, 4)) == {None}
