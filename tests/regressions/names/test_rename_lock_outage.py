"""Directory moves on healthy shards while another shard has no majority."""

import os
import signal
import time

from support import check_precondition, create_directory, make_depot_option, run_command, wait_until

SHARD_SHIFT = 48


def create_directory_on_shard(parent, shard):
    for _ in range(20):
        path = create_directory(parent / os.urandom(4).hex())
        if path.stat().st_ino >> SHARD_SHIFT == shard:
            return path
    check_precondition(False, f"no directory of {parent} is on {shard=}")


def kill_majority(cluster, shard):
    voters = sorted((process for process in cluster.get_processes().values()
                     if shard in process["voter_of"]), key=lambda process: len(process["voter_of"]))
    check_precondition(voters[0]["voter_of"] == [shard], "both shards have the same voters")
    cluster.kill_by_name(*(process["name"] for process in voters[:2]))


def move_directory(parent_descriptor, timeout):
    return run_command("mv", "source", "target/", timeout=timeout, check=False,
                       cwd=f"/proc/{os.getpid()}/fd/{parent_descriptor}").returncode


def test_move_on_healthy_shard(cluster):
    """A move whose directories and ancestors are all on shard 0 does not wait for shard 1."""
    cluster.create("--no-throttle", "--meta-nodes=6", "--meta-shards=2", make_depot_option(ssd=3),
                   mount_count=2)
    affected = create_directory_on_shard(create_directory_on_shard(cluster.mounts[0], 1), 0)
    unrelated = create_directory_on_shard(cluster.mounts[1], 0)
    descriptors = []
    for mount, parent in zip(cluster.mounts, (affected, unrelated)):
        for name in ("source", "target"):
            create_directory_on_shard(mount, 0).rename(parent / name)
        descriptors.append(os.open(parent, os.O_RDONLY))
    kill_majority(cluster, 1)
    time.sleep(3)

    move_directory(descriptors[0], timeout=2)  # Its cycle check needs shard 1.
    exit_code = move_directory(descriptors[1], timeout=10)
    assert exit_code == 0, f"{exit_code=}; 124 is a timeout after 10 s"


def start_rename(descriptor, source, target):
    if (pid := os.fork()) == 0:
        try:
            os.rename(source, target, src_dir_fd=descriptor, dst_dir_fd=descriptor)
        finally:
            os._exit(0)
    return pid


def wait_for_exit(pid, timeout):
    return wait_until(lambda: os.waitpid(pid, os.WNOHANG)[0] != 0, timeout)


def test_killed_move_does_not_block_healthy_shard(cluster):
    cluster.create("--no-throttle", "--meta-nodes=6", "--meta-shards=2", make_depot_option(ssd=3))
    mount = cluster.mounts[0]
    project = create_directory_on_shard(mount, 1)
    for name in ("a", "a/source", "b", "c", "d"):
        create_directory_on_shard(mount, 1).rename(project / name)
    os.mknod(project / "c/file")
    descriptor = os.open(project, os.O_RDONLY)
    kill_majority(cluster, 0)
    time.sleep(6)

    pid = start_rename(descriptor, "a/source", "b/source")
    check_precondition(not wait_for_exit(pid, 2), "the move did not wait for shard 0")
    os.kill(pid, signal.SIGKILL)
    has_exited = wait_for_exit(pid, 10)
    is_file_renamed = wait_for_exit(start_rename(descriptor, "c/file", "d/file"), 10)
    assert has_exited and is_file_renamed, f"{has_exited=}, {is_file_renamed=}"
    os.stat("d/file", dir_fd=descriptor)
