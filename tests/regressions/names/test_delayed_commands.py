"""Commands that the network delivers after their mount has been killed."""

import mmap
import os
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

import pytest

from partitions import (DEFAULT_LEASE_SECONDS, enter_network_namespace, get_source_address,
                        list_ports, restart_with_source_address, start_partition)
from small_cluster import suspend_processes
from support import (capture_error, check_precondition, create_directory_on_shard, libc,
                     make_depot_option, measure_seconds, run_command, wait_until)

AT_FDCWD, RENAME_EXCHANGE = -100, 2
SYS_PIDFD_GETFD = 438
# A command carries the name twice, and each request that precedes it at most once.
NAME = "n" * 255
MIN_COMMAND_PACKET_SIZE = 600
ACL_NAME = "system.posix_acl_access"

CALLS = {
    "unlink": lambda source, target: os.unlink(target),
    "rename": os.rename,
    "exchange": lambda source, target: libc.renameat2(AT_FDCWD, bytes(source), AT_FDCWD,
                                                      bytes(target), RENAME_EXCHANGE),
}


def start_cluster(cluster):
    enter_network_namespace()
    cluster.create("--no-throttle", "--meta-shards=2", make_depot_option(ssd=4), mount_count=2,
                   lease_seconds=DEFAULT_LEASE_SECONDS)
    restart_with_source_address(cluster, "mount0")
    return cluster.mounts


def duplicate_sockets(pid):
    """Stops `pid`, and keeps its unacknowledged bytes in transit after its exit."""
    os.kill(pid, signal.SIGSTOP)
    process = os.pidfd_open(pid)
    for path in Path(f"/proc/{pid}/fd").iterdir():
        if os.readlink(path).startswith("socket:"):
            check_precondition(libc.syscall(SYS_PIDFD_GETFD, process, int(path.name), 0) >= 0,
                               f"cannot duplicate {path}")


def kill_mount_during_call(cluster, function, *arguments, min_size=MIN_COMMAND_PACKET_SIZE,
                           read_state=lambda: None):
    """Kills mount 0 while the command of `function(*arguments)` is in its socket.

    Calls `read_state` just before the call and just after the mount's last instruction, and returns
    the second result.
    """
    address = get_source_address("mount0")
    mount_pid = cluster.get_processes()["mount0"]["pid"]
    run_command("nft", f"add rule ip faults input ip saddr {address} "
                f"meta length >= {min_size} counter drop")
    caller = threading.Thread(target=capture_error, args=(function, *arguments))
    read_state()
    caller.start()
    check_precondition(
        wait_until(lambda: "packets 0 " not in run_command("nft", "list ruleset").stdout, 20, 0.01),
        "mount 0 sent no command within 20 s")
    os.kill(mount_pid, signal.SIGSTOP)
    state = read_state()
    start_partition("mount0", list_ports(cluster, "meta"))
    duplicate_sockets(mount_pid)
    cluster.kill_by_name("mount0")
    caller.join()
    return state


def deliver_commands():
    """Lets the kernel retransmit. A packet to the dead mount would reset its connection."""
    run_command("nft", "flush chain ip faults input; "
                f"add rule ip faults input ip daddr {get_source_address('mount0')} drop")
    time.sleep(4)


@pytest.mark.parametrize("call, source_shard", [
    ("unlink", 0), ("rename", 0), ("rename", 1), ("exchange", 0), ("exchange", 1)])
def test_delayed_command_does_not_follow_open(cluster, call, source_shard):
    first, second = start_cluster(cluster)
    source = create_directory_on_shard(first, "directory", source_shard) / "source"
    source.write_bytes(b"earlier")
    (first / NAME).touch()
    (second / NAME).stat()
    kill_mount_during_call(cluster, CALLS[call], source, first / NAME)
    with open(second / NAME, "r+b") as file:
        deliver_commands()
        file.write(b"later")
    assert (second / NAME).read_bytes() == b"later"


def test_delayed_truncation_does_not_follow_read(cluster):
    first, second = start_cluster(cluster)
    (first / "file").write_bytes(b"earlier")
    kill_mount_during_call(cluster, os.truncate, first / "file", 0, min_size=0)
    expected_content = (second / "file").read_bytes()
    deliver_commands()
    assert (second / "file").read_bytes() == expected_content


def test_delayed_creation_does_not_follow_listing(cluster):
    first, second = start_cluster(cluster)
    kill_mount_during_call(cluster, os.symlink, NAME * 3, first / "link")
    expected_names = os.listdir(second)
    deliver_commands()
    assert os.listdir(second) == expected_names


@pytest.mark.parametrize("name", ["link", "file"])
def test_delayed_attribute_change_does_not_follow_read(cluster, name):
    first, second = start_cluster(cluster)
    (first / "file").touch()
    os.link(first / "file", first / "link")
    kill_mount_during_call(cluster, os.setxattr, first / name, "user.key",
                           bytes(MIN_COMMAND_PACKET_SIZE))
    expected_keys = os.listxattr(second / name)
    deliver_commands()
    assert os.listxattr(second / name) == expected_keys


@pytest.mark.parametrize("flags", [None, os.O_RDONLY, os.O_PATH], ids=["name", "handle", "O_PATH"])
def test_delayed_acl_change_does_not_follow_stat_of_moved_file(cluster, flags):
    """The file's only name is on another shard, and mount 1 has cached its attributes."""
    first, second = start_cluster(cluster)
    (first / "file").touch()
    path = (first / "file").rename(create_directory_on_shard(first, "directory", 1) / "file")
    subject = second / "directory/file"
    if flags is not None:
        subject = os.open(subject, flags)
    os.stat(subject)
    acl = ",".join(f"u:{user}:rwx" for user in range(1, 100))
    kill_mount_during_call(cluster, lambda: run_command("setfacl", "-m", acl, path, check=False))
    expected_mode = os.stat(subject).st_mode
    deliver_commands()
    assert os.stat(subject).st_mode == expected_mode


def make_acl(user_count):
    entries = [(0x01, 6, -1), *((0x02, 7, user) for user in range(1, user_count + 1)),
               (0x04, 4, -1), (0x10, 7, -1), (0x20, 4, -1)]
    return struct.pack("I", 2) + b"".join(struct.pack("HHi", *entry) for entry in entries)


def test_delayed_acl_change_does_not_follow_read_of_cached_acl(cluster):
    """The kernel of mount 1 holds the ACL, but its attributes have timed out."""
    first, second = start_cluster(cluster)
    (first / "file").touch()
    os.setxattr(first / "file", ACL_NAME, make_acl(1))
    descriptor = os.open(second / "file", os.O_RDONLY)
    time.sleep(1.5)
    expected_acl = kill_mount_during_call(
        cluster, os.setxattr, first / "file", ACL_NAME, make_acl(100),
        read_state=lambda: os.getxattr(descriptor, ACL_NAME))
    deliver_commands()
    assert os.getxattr(descriptor, ACL_NAME) == expected_acl


@pytest.mark.parametrize("call, inode_shard", [
    ("unlink", 0), ("unlink", 1), ("rename", 0), ("rename", 1)])
def test_delayed_removal_does_not_follow_fstat(cluster, call, inode_shard):
    first, second = start_cluster(cluster)
    path = create_directory_on_shard(first, "directory", inode_shard) / "file"
    path.touch()
    path.rename(first / NAME)
    (first / "source").touch()
    descriptor = os.open(second / NAME, os.O_RDONLY)
    kill_mount_during_call(cluster, CALLS[call], first / "source", first / NAME)
    expected_link_count = os.fstat(descriptor).st_nlink
    deliver_commands()
    assert os.fstat(descriptor).st_nlink == expected_link_count


@pytest.mark.xfail(reason="RM5: no intent covers the directory's record", strict=False)
def test_delayed_creation_does_not_follow_stat_of_directory(cluster):
    first, second = start_cluster(cluster)
    kill_mount_during_call(cluster, os.symlink, NAME * 3, first / "link")
    expected_mtime_ns = second.stat().st_mtime_ns
    deliver_commands()
    assert second.stat().st_mtime_ns == expected_mtime_ns


@pytest.mark.parametrize("flags", [os.O_RDONLY, pytest.param(os.O_RDWR, marks=pytest.mark.xfail(
    reason="RM5: an intent drops no pages that may be dirty", strict=False))])
def test_logged_truncation_does_not_follow_read_of_mapping(cluster, flags):
    """The leader holds the command until its followers resume, well within the cache lease."""
    cluster.create("--no-throttle", "--meta-shards=1", make_depot_option(ssd=4), mount_count=2)
    first, second = (mount / "file" for mount in cluster.mounts)
    first.write_bytes(b"earlier")
    processes = cluster.get_processes()
    follower_pids = [process["pid"] for process in processes.values()
                     if process["voter_of"] and not process["leader_of"]]
    descriptor = os.open(first, os.O_WRONLY)
    mapping = mmap.mmap(os.open(second, flags), 0, prot=mmap.PROT_READ)
    assert mapping[:] == b"earlier"
    suspend_processes(*follower_pids)
    # A timer thread could not run while a page fault holds the interpreter's lock.
    with subprocess.Popen(["sh", "-c", 'sleep 0.4; kill -CONT "$@"', "sh",
                           *map(str, follower_pids)]):
        time.sleep(0.02)
        threading.Thread(target=capture_error, args=(os.ftruncate, descriptor, 1)).start()
        time.sleep(0.1)
        os.kill(processes["mount0"]["pid"], signal.SIGKILL)
        expected_content = mapping[:]
    (second.parent / "barrier").touch()
    assert second.read_bytes() == expected_content.rstrip(b"\0")


def test_paused_mount_stalls_lookup_once(cluster):
    """An intent that has waited for a paused mount's lease has no time left to delay lookups."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=3)
    processes = cluster.get_processes()
    changer_pid, holder_pid = (processes[name]["pid"] for name in ("mount0", "mount1"))
    durations = []
    for index in range(3):
        changed_path, held_path, read_path = (mount / str(index) for mount in cluster.mounts)
        changed_path.touch()
        time.sleep(1.5)  # A revoked name gets no lease for 1 s.
        held_path.stat()
        os.kill(holder_pid, signal.SIGSTOP)
        caller = threading.Thread(target=changed_path.unlink)
        caller.start()
        time.sleep(0.3)
        os.kill(changer_pid, signal.SIGSTOP)
        time.sleep(1.05)  # The holder's lease ends.
        durations.append(measure_seconds(read_path.exists))
        for pid in (changer_pid, holder_pid):
            os.kill(pid, signal.SIGCONT)
        caller.join()
    assert min(durations) < 0.5, f"{durations=}"
