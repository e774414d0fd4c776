"""A cross-shard rename whose caller is killed during an outage of the coordinator's majority."""

import os
import signal
import sys
import threading
import time

import pytest

from support import check_precondition, create_directory, make_depot_option, run_command, wait_until

SHARD_SHIFT = 48
SHARD_COUNT = 4
# The lookups are cached when the nodes stop, so that the rename's command is sent.
RENAME_PROGRAM = """
import os, signal, sys
source, target, *pids = sys.argv[1:]
os.path.exists(source), os.path.exists(target), os.stat(os.path.dirname(source))
for pid in pids:
    os.kill(int(pid), signal.SIGSTOP)
os.rename(source, target)
"""


@pytest.mark.parametrize("writer_index, stops_mount, saves_late", [
    pytest.param(0, False, False, id="same_mount"), pytest.param(1, False, False, id="other_mount"),
    pytest.param(1, True, False, id="stopped_mount"),
    pytest.param(1, True, True, id="open_handle")])
def test_abandoned_rename_does_not_follow_later_write(cluster, writer_index, stops_mount,
                                                      saves_late):
    cluster.create("--no-throttle", "--meta-nodes=6", f"--meta-shards={SHARD_COUNT}",
                   make_depot_option(ssd=4), mount_count=2)
    paths = [create_directory(cluster.mounts[0] / str(index)) for index in range(4 * SHARD_COUNT)]
    directories = {path.stat().st_ino >> SHARD_SHIFT: path for path in paths}
    time.sleep(5)  # The leaders are rebalanced.
    nodes = cluster.list_processes().values()
    followers = {shard: [node for node in nodes
                         if shard in node["voter_of"] and shard not in node["leader_of"]]
                 for shard in directories}
    shards = [shard for shard in directories
              if sum(0 in node["voter_of"] for node in followers[shard]) < 2]
    check_precondition(shards, "the followers of every shard are a majority of shard 0")
    pids = [node["pid"] for node in followers[shards[0]]]
    source, target = directories[shards[0]] / "source", cluster.mounts[writer_index] / "target"
    source.write_bytes(b"earlier")
    if saves_late:
        (cluster.mounts[0] / "target").touch()

    # The leader appends the command to its log, and commits it once the followers resume.
    timer = threading.Timer(10, lambda: [os.kill(pid, signal.SIGCONT) for pid in pids])
    timer.start()
    if stops_mount:
        mount_pid = next(node["pid"] for node in nodes if node["name"] == "mount0")
        threading.Timer(2, os.kill, (mount_pid, signal.SIGTERM)).start()
    run_command("timeout", 3, sys.executable, "-c", RENAME_PROGRAM, source,
                cluster.mounts[0] / "target", *pids, check=False)
    if saves_late:
        descriptor = os.open(target, os.O_WRONLY)
    else:
        target.write_bytes(b"later")
    timer.join()
    source = cluster.mounts[writer_index] / source.relative_to(cluster.mounts[0])
    (source.parent / "barrier").touch()
    wait_until(lambda: not source.exists(), 5)
    if saves_late:
        os.write(descriptor, b"later")
        os.close(descriptor)
    assert target.read_bytes() == b"later"
