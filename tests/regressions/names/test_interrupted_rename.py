"""A cross-shard rename whose process is killed while the coordinator's disk is frozen."""

import os
import sys

import pytest

from support import (check_precondition, create_directory, make_depot_option, run_command,
                     wait_until)

SHARD_SHIFT = 48
SHARD_COUNT = 3
RENAME_PROGRAM = "import os, sys; os.rename(*sys.argv[1:])"


@pytest.mark.parametrize("writer_index", [0, 1], ids=["same_mount", "other_mount"])
def test_rename_does_not_follow_later_write(cluster, writer_index):
    """A rename whose process has exited does not replace what a mount syncs afterwards."""
    cluster.create("--no-throttle", f"--meta-shards={SHARD_COUNT}", make_depot_option(ssd=4),
                   mount_count=2)
    cluster.replace_disk("meta2", cluster.create_loop_device("meta2", "ext4"))
    check_precondition(wait_until(lambda: cluster.get_processes()["meta2"]["leader_of"], 20),
                       "meta2 did not lead a shard within 20 s")
    source_shard = cluster.get_processes()["meta2"]["leader_of"][0]
    paths = [create_directory(cluster.mounts[0] / str(index)) for index in range(SHARD_COUNT)]
    directories = {path.stat().st_ino >> SHARD_SHIFT: path for path in paths}
    source = directories[source_shard] / "source"
    target = directories[(source_shard + 1) % SHARD_COUNT] / "target"
    source.write_bytes(b"earlier")

    run_command("fsfreeze", "--freeze", cluster.get_disk("meta2"))
    run_command("timeout", 3, sys.executable, "-c", RENAME_PROGRAM, source, target, check=False)
    writer_path = cluster.mounts[writer_index] / target.relative_to(cluster.mounts[0])
    with open(writer_path, "wb", buffering=0) as file:
        file.write(b"later")
        os.fsync(file.fileno())
    (source.parent / "barrier").touch()  # Returns once the source's shard has a working leader.
    wait_until(lambda: not source.exists(), 5)
    content = target.read_bytes()
    assert content == b"later", f"content={content}"
