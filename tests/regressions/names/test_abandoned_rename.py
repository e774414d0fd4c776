"""A cross-shard rename whose caller is killed during an outage of the coordinator's majority."""

import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from small_cluster import suspend_processes
from support import check_precondition, create_directory, make_depot_option, run_command, wait_until

SHARD_SHIFT = 48
SHARD_COUNT = 4
# The lookups are cached when the nodes stop, so that the rename's command is sent.
RENAME_PROGRAM = """
import glob, os, signal, sys
source, target, *pids = sys.argv[1:]
os.path.exists(source), os.path.exists(target), os.stat(os.path.dirname(source))
for pid in pids:
    os.kill(int(pid), signal.SIGSTOP)
for pid in pids:  # A follower that still runs would commit the rename.
    while any(") T " not in open(path).read() for path in glob.glob(f"/proc/{pid}/task/*/stat")):
        pass
os.rename(source, target)
"""


def create_cluster(cluster):
    """Returns a directory outside shard 0, the PIDs of its shard's followers, and mount 0's PID."""
    cluster.create("--no-throttle", "--meta-nodes=6", f"--meta-shards={SHARD_COUNT}",
                   make_depot_option(ssd=4), mount_count=2)
    paths = [create_directory(cluster.mounts[0] / str(index)) for index in range(4 * SHARD_COUNT)]
    directories = {path.stat().st_ino >> SHARD_SHIFT: path for path in paths}
    time.sleep(5)  # The leaders are rebalanced.
    nodes = cluster.get_processes().values()
    followers = {shard: [node for node in nodes
                         if shard in node["voter_of"] and shard not in node["leader_of"]]
                 for shard in directories}
    shards = [shard for shard in directories
              if sum(0 in node["voter_of"] for node in followers[shard]) < 2]
    check_precondition(shards, "the followers of every shard are a majority of shard 0")
    mount_pid = next(node["pid"] for node in nodes if node["name"] == "mount0")
    return directories[shards[0]], [node["pid"] for node in followers[shards[0]]], mount_pid


@pytest.mark.parametrize("writer_index, stops_mount, saves_late", [
    pytest.param(0, False, False, id="same_mount"), pytest.param(1, False, False, id="other_mount"),
    pytest.param(1, True, False, id="stopped_mount"),
    pytest.param(1, True, True, id="open_handle")])
def test_abandoned_rename_does_not_follow_later_write(cluster, writer_index, stops_mount,
                                                      saves_late):
    directory, pids, mount_pid = create_cluster(cluster)
    source, target = directory / "source", cluster.mounts[writer_index] / "target"
    source.write_bytes(b"earlier")
    if saves_late:
        (cluster.mounts[0] / "target").touch()

    # The leader appends the command to its log, and commits it once the followers resume.
    timer = threading.Timer(10, lambda: [os.kill(pid, signal.SIGCONT) for pid in pids])
    timer.start()
    if stops_mount:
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


def test_rename_of_killed_mount_does_not_follow_open_after_short_outage(cluster):
    """The outage ends within the rename's timeout of 1 s."""
    directory, pids, mount_pid = create_cluster(cluster)
    (directory / "source").write_bytes(b"earlier")
    source = cluster.mounts[1] / directory.name / "source"
    target = cluster.mounts[1] / "target"
    target.touch()
    with subprocess.Popen([sys.executable, "-c", RENAME_PROGRAM, directory / "source",
                           cluster.mounts[0] / "target", *map(str, pids)]) as caller:
        check_precondition(
            wait_until(lambda: ") T " in Path(f"/proc/{pids[-1]}/stat").read_text(), 20, 0.01),
            f"the followers with {pids=} did not stop")
        time.sleep(0.2)  # The mount sends the command.
        os.kill(mount_pid, signal.SIGKILL)
    check_precondition(caller.returncode != 0, "the rename returned before the mount was killed")
    descriptor = os.open(target, os.O_WRONLY)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    (source.parent / "barrier").touch()
    wait_until(lambda: not source.exists(), 5)
    os.write(descriptor, b"later")
    os.fsync(descriptor)
    os.close(descriptor)
    assert target.read_bytes() == b"later"


def test_mkdir_of_killed_mount_does_not_follow_listing(cluster):
    _, pids, mount_pid = create_cluster(cluster)
    suspend_processes(*pids)
    with subprocess.Popen(["mkdir", *(cluster.mounts[0] / f"new{index}"
                                      for index in range(SHARD_COUNT))]):
        time.sleep(1)
        os.kill(mount_pid, signal.SIGKILL)
    expected_names = os.listdir(cluster.mounts[1])
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    assert not wait_until(lambda: os.listdir(cluster.mounts[1]) != expected_names, 5)
