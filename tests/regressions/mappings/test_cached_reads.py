"""With `kernel_read_cache`, a read includes every fsync that returned before it started."""

import collections
import contextlib
import multiprocessing
import os
import random
import resource
import signal
import time
from pathlib import Path

import pytest

import partitions
from preload import restart_with_library
from support import (KIB, MIB, check_precondition, make_depot_option, run_command, run_workers,
                     start_workers, wait_until)

FAULT_COUNT = 3
STRESS_SECONDS = 6
RECORD_SIZE = 1000
CONTENT = bytes(range(1, 252)) * (64 * MIB // 251)


def create_caching_cluster(cluster):
    """Only mount0 reads from its kernel's cache."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2, lease_seconds=20)
    cluster.stop_processes("mount0")
    with open(cluster.get_config_path("mount0"), "a") as config_file:
        config_file.write("\nkernel_read_cache = true\n")
    cluster.start_process("mount0")
    return [mount / "file" for mount in cluster.mounts]


@contextlib.contextmanager
def inject_fault(cluster, fault, trigger_path):
    pid = cluster.get_processes()["mount0"]["pid"]
    pids = [int(run_command("pgrep", "--parent", pid, "abort-watchdog").stdout), pid]
    with contextlib.ExitStack() as stack:
        if fault == "partition":
            stack.callback(partitions.end_partitions)
            partitions.start_partition("mount0", partitions.list_ports(cluster, "meta", "depot"))
        elif fault == "pause":
            for target in pids:
                stack.callback(os.kill, target, signal.SIGCONT)
                os.kill(target, signal.SIGSTOP)
        else:
            for target in pids:
                stack.callback(os.kill, target, signal.SIGCONT)
            os.kill(pids[0], signal.SIGSTOP)
            trigger_path.touch()
            check_precondition(wait_until(lambda: not trigger_path.exists(), 5, 0.01),
                               "no GETATTR reply had a timeout within 5 s")
        yield


@pytest.mark.parametrize("fault", ["stop_in_reply", "pause", "partition"])
def test_read_after_fsync_is_not_stale(cluster, fault):
    trigger_path = cluster.directory / "trigger"
    partitions.enter_network_namespace()
    create_caching_cluster(cluster)
    if fault == "partition":
        partitions.restart_with_source_address(cluster, "mount0")
    if fault == "stop_in_reply":
        restart_with_library(cluster, Path(__file__).with_name("stop_in_reply.c"),
                             f"EXNODE_STOP_TRIGGER={trigger_path}")
    names = ["overwritten", "extended"]
    for name in names:
        (cluster.mounts[1] / name).write_bytes(b"\1" * RECORD_SIZE)
    version = multiprocessing.RawValue("q", 1)

    def count_reads(index):
        counts = collections.Counter()
        descriptor = os.open(cluster.mounts[0] / names[index % 2], os.O_RDONLY)
        while synced_version := version.value:
            content = os.pread(descriptor, 64 * KIB if index % 2 else 8, 0)
            seen_version = len(content) // RECORD_SIZE if index % 2 else content[0]
            counts["stale" if seen_version < synced_version or 0 in content else "current"] += 1
            time.sleep(0.0002 if index < 2 else random.uniform(0, 2))
        return counts

    collect_results = start_workers(count_reads, 10)
    descriptors = [os.open(cluster.mounts[1] / name, os.O_WRONLY) for name in names]
    for next_version in range(2, FAULT_COUNT + 2):
        time.sleep(2)
        with inject_fault(cluster, fault, trigger_path):
            os.pwrite(descriptors[0], bytes([next_version]), 0)
            os.pwrite(descriptors[1], b"\1" * RECORD_SIZE, version.value * RECORD_SIZE)
            for descriptor in descriptors:
                os.fsync(descriptor)
            version.value = next_version
            time.sleep(0.5)
    time.sleep(1)
    version.value = 0
    counts = sum(collect_results(), collections.Counter())
    assert set(counts) == {"current"}


@pytest.mark.parametrize("workload", ["remote_append", "both_append", "remote_truncate",
                                      "both_truncate"])
def test_end_of_changing_file_has_no_wrong_bytes(cluster, workload):
    paths = create_caching_cluster(cluster)
    paths[1].write_bytes(b"")
    readers = [os.open(paths[0], os.O_RDONLY) for _ in range(3)]
    size, deadline = multiprocessing.RawValue("q", 0), time.monotonic() + STRESS_SECONDS
    truncates = workload.endswith("truncate")

    def change_file():
        counts = collections.Counter()
        writers = [os.open(path, os.O_WRONLY | os.O_APPEND)
                   for path in paths[workload.startswith("remote"):]]
        while time.monotonic() < deadline:
            descriptor, length = random.choice(writers), random.randrange(1, 5000)
            if truncates and random.random() < 0.3:
                size.value = random.choice([0, random.randint(0, size.value)])
                os.ftruncate(descriptor, size.value)
            else:
                os.write(descriptor, CONTENT[size.value:size.value + length])
                os.fsync(descriptor)
                size.value += length
            counts["changes"] += 1
            if random.random() < 0.002:
                time.sleep(0.7)  # The mount then grants attribute timeouts again.
        return counts

    def count_reads(index):
        counts = collections.Counter()
        while time.monotonic() < deadline:
            synced_size = size.value
            offset = max(synced_size - random.randrange(6000), 0)
            try:
                if index == 0:
                    paths[0].stat()
                content = os.pread(readers[index], random.choice([100, 16 * KIB]), offset)
            except OSError as error:
                counts[f"errno_{error.errno}"] += 1
                continue
            if content != CONTENT[offset:offset + len(content)]:
                counts["zeros"] += 1
            elif not truncates and len(content) < min(100, synced_size - offset):
                counts["short"] += 1
            else:
                counts["correct"] += 1
        return counts

    counts = sum(run_workers(lambda index: change_file() if index == 3 else count_reads(index), 4),
                 collections.Counter())
    assert set(counts) == {"changes", "correct"}


@pytest.mark.xfail(reason="CR1: an append raises the kernel's size from an old one", strict=False)
def test_append_beside_remote_truncation_shows_no_zeros(cluster):
    paths = create_caching_cluster(cluster)
    paths[1].write_bytes(b"x")
    readers = [os.open(paths[0], os.O_RDONLY) for _ in range(6)]
    deadline = time.monotonic() + 2 * STRESS_SECONDS

    def change_file(index):
        descriptor = os.open(paths[min(index, 1)], os.O_WRONLY | os.O_APPEND)
        generator = random.Random(index)
        while time.monotonic() < deadline:
            if index > 0 and generator.random() < 0.3:
                os.ftruncate(descriptor, 0)
            else:
                os.write(descriptor, b"x" * generator.randrange(9000))
                os.fsync(descriptor)

    def count_faults(index):
        counts = collections.Counter()
        while time.monotonic() < deadline:
            try:
                counts["zeros"] += os.pread(readers[index], 64 * KIB, 0).count(0)
            except OSError as error:
                counts[f"errno_{error.errno}"] += 1
        return counts

    wait_for_writers = start_workers(change_file, 3)
    counts = sum(run_workers(count_faults, len(readers)), collections.Counter())
    wait_for_writers()
    assert not counts, f"{counts=}"


def test_warm_reads_do_not_wait_for_the_mount(cluster):
    """Each request makes its caller sleep once."""
    paths = create_caching_cluster(cluster)
    paths[1].write_bytes(CONTENT[:MIB])
    assert paths[0].read_bytes() == CONTENT[:MIB]
    descriptor = os.open(paths[0], os.O_RDONLY)
    initial_count = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    offsets = range(0, MIB - 100, 100)
    assert all(os.pread(descriptor, 100, offset) == CONTENT[offset:offset + 100]
               for offset in offsets)
    assert resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - initial_count < len(offsets) // 10


@pytest.mark.parametrize("writer_index", [0, 1])
def test_kept_pages_show_changes_with_restored_mtime(cluster, writer_index):
    paths = create_caching_cluster(cluster)
    path, content, generator = paths[writer_index], bytearray(CONTENT[:20 * KIB]), random.Random(1)
    path.write_bytes(content)
    for _ in range(100):
        assert paths[0].read_bytes() == content
        offset = generator.randrange(20 * KIB)
        if generator.random() < 0.3:
            os.truncate(path, offset)
            content = content[:offset].ljust(offset, b"\0")
        else:
            record = generator.randbytes(RECORD_SIZE)
            with open(path, "r+b", buffering=0) as file:
                os.pwrite(file.fileno(), record, offset)
            content = content.ljust(offset, b"\0")
            content[offset:offset + RECORD_SIZE] = record
        os.utime(path, (1, 1))


def test_read_from_kept_pages_updates_atime(cluster):
    paths = create_caching_cluster(cluster)
    paths[1].write_bytes(b"content")
    paths[0].read_bytes()
    assert wait_until(lambda: paths[1].stat().st_atime >= paths[1].stat().st_mtime, 10)
    os.utime(paths[1], (1, 2))
    paths[0].read_bytes()
    assert wait_until(lambda: paths[1].stat().st_atime > 2, 10)
