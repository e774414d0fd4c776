"""Reads that the kernel answers itself, on a running mount that a network partition isolates."""

import ipaddress
import mmap
import os
import time

import pytest

from support import (KIB, MIB, call_with_timeout, check_precondition, libc, make_depot_option,
                     run_command)

CLONE_NEWNET = 0x40000000
PAGE_SIZE = 4 * KIB


def create_shared_file(cluster, content):
    """Starts two mounts in a new network namespace, and returns one file's path on each."""
    check_precondition(libc.unshare(CLONE_NEWNET) == 0, "cannot create a network namespace")
    run_command("ip", "link", "set", "lo", "up")
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2, lease_seconds=20)
    cluster.stop_processes("mount0")
    run_command("env", f"LD_PRELOAD={cluster.binary.parent / 'fault_shim.so'}", cluster.binary,
                "cluster", "start", cluster.directory, "mount0")
    paths = [mount / "file" for mount in cluster.mounts]
    paths[1].write_bytes(content)
    return paths


def isolate_first_mount():
    """Drops all packets from the address from which fault_shim.so makes mount0 connect."""
    check_precondition(
        os.readlink("/proc/self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net"),
        "the test has no network namespace of its own")
    digest = 0
    for byte in b"mount0":
        digest = (digest * 257 + byte) % 16_777_213
    source_address = ipaddress.IPv4Address("127.0.0.1") + digest
    run_command("nft", "add table ip faults; "
                "add chain ip faults input { type filter hook input priority 0; }; "
                f"add rule ip faults input ip saddr {source_address} drop")


def write_and_sync(path, content, offset):
    descriptor = os.open(path, os.O_WRONLY)
    os.pwrite(descriptor, content, offset)
    os.fsync(descriptor)


@pytest.mark.parametrize("flags", [
    pytest.param(os.O_RDONLY, id="read_only"),
    pytest.param(os.O_RDWR, id="writable", marks=pytest.mark.xfail(
        reason="K18: the kernel keeps the size of a file with a writable handle", strict=False))])
def test_isolated_mount_gives_no_false_end_of_file(cluster, flags):
    """A copy that starts after another mount's fsync gets the new bytes, waits or fails."""
    paths = create_shared_file(cluster, b"A" * PAGE_SIZE)
    source = os.open(paths[0], flags)
    output = os.open(cluster.mounts[0] / "output", os.O_WRONLY | os.O_CREAT)
    isolate_first_mount()
    write_and_sync(paths[1], b"B" * PAGE_SIZE, PAGE_SIZE)
    byte_counts = {
        "copy_file_range": call_with_timeout(
            lambda: os.copy_file_range(source, output, PAGE_SIZE, PAGE_SIZE, 0), 3),
        "sendfile": call_with_timeout(
            lambda: os.sendfile(os.memfd_create("copy"), source, PAGE_SIZE, PAGE_SIZE), 3)}
    assert 0 not in byte_counts.values(), f"byte_counts={byte_counts}"


def test_mapping_on_isolated_mount_is_not_stale(cluster):
    """A load after another mount's fsync is not stale, also while another page fault waits."""
    size = 16 * MIB
    paths = create_shared_file(cluster, b"A" * size)
    mapping = mmap.mmap(os.open(paths[0], os.O_RDONLY), size, prot=mmap.PROT_READ)
    check_precondition(mapping[-1:] == b"A", "the first load gave a wrong byte")
    isolate_first_mount()
    call_with_timeout(lambda: mapping[:1], 0.1)
    write_and_sync(paths[1], b"B", size - 1)
    time.sleep(10)
    assert call_with_timeout(lambda: mapping[-1:], 3) != b"A"
