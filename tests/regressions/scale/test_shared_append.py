"""SC1: many mounts append to one file at the same instant. 200 run about 7,000 threads."""

import mmap
import os
import statistics
import threading
import time

import pytest

from many_mounts import (count_events, create_cluster, limit_cpu_share, list_role_processes,
                         run_simultaneously)
from support import check_precondition, run_workers

RECORD_SIZE = 256
MAX_MESSAGES_PER_APPEND = 20


def measure_appends(cluster, mount_count, file_count, is_shared, access_mode=os.O_WRONLY):
    """Appends one record from each mount to each file; returns event counts and call durations."""
    directory_name = f"appends-{mount_count}"
    (cluster.mounts[0] / directory_name).mkdir()

    def list_paths(index):
        return [cluster.mounts[index] / directory_name / f"{number}-{0 if is_shared else index}"
                for number in range(file_count)]

    def prepare_mount(index):
        # This opens the sessions and the connections to depots.
        (cluster.mounts[index] / directory_name / f"warm-{index}").write_bytes(b"x")
        if index == 0 or not is_shared:
            for path in list_paths(index):
                path.touch()

    def append_records(index):
        durations = []

        def append_record(path):
            start_time = time.monotonic()
            descriptor = os.open(path, access_mode | os.O_APPEND)
            os.write(descriptor, b"%0*d" % (RECORD_SIZE, index))
            os.close(descriptor)
            durations.append(time.monotonic() - start_time)

        threads = [threading.Thread(target=append_record, args=[path])
                   for path in list_paths(index)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        return durations

    run_workers(prepare_mount, mount_count)
    meta_processes = list_role_processes(cluster, "meta")
    initial_counts = count_events(cluster, meta_processes)
    durations = sum(run_simultaneously(append_records, mount_count), [])
    counts = count_events(cluster, meta_processes) - initial_counts
    check_precondition(len(durations) == mount_count * file_count, "an append failed")
    expected_size = RECORD_SIZE * (mount_count if is_shared else 1)
    assert [path.stat().st_size for path in list_paths(0)] == [expected_size] * file_count
    message_count = counts["revocations"] + counts["get_inodes"] + counts["relayed"]
    result = {"messages_per_append": round(message_count / len(durations), 1),
              "median_seconds": round(statistics.median(durations), 2),
              **{name: counts[name] for name in ("revocations", "get_inodes", "relayed",
                                                 "elections", "depots_down")}}
    print(f"{mount_count=}: {result}")
    return result


@pytest.mark.scale
@pytest.mark.parametrize("is_shared, access_mode", [
    pytest.param(True, os.O_WRONLY, id="shared_file"),
    pytest.param(True, os.O_RDWR, id="shared_file_read_write"),
    pytest.param(False, os.O_WRONLY, id="control_own_files"),
])
def test_messages_per_append_do_not_grow_with_mounts(cluster, is_shared, access_mode):
    """An append costs a constant number of messages. The metadata nodes share one core."""
    create_cluster(cluster, 200, "--meta-shards=1")
    with limit_cpu_share(cluster, list_role_processes(cluster, "meta"), competitor_count=0):
        results = {mount_count: measure_appends(cluster, mount_count, 1, is_shared, access_mode)
                   for mount_count in (25, 50, 100, 200)}
    assert results[200]["messages_per_append"] <= MAX_MESSAGES_PER_APPEND, results


@pytest.mark.scale
@pytest.mark.parametrize("is_shared", [pytest.param(True, id="shared_files"),
                                       pytest.param(False, id="control_own_files")])
def test_overloaded_leader_causes_no_retry_storm(cluster, is_shared):
    """A leader with a fifth of a core receives no more requests, and sees no failure."""
    create_cluster(cluster, 200, "--meta-shards=1")
    with limit_cpu_share(cluster, list_role_processes(cluster, "meta"), competitor_count=4):
        result = measure_appends(cluster, 200, 2, is_shared)
    assert result["messages_per_append"] <= MAX_MESSAGES_PER_APPEND, result
    assert result["depots_down"] == result["elections"] == result["relayed"] == 0, result


@pytest.mark.scale
def test_messages_per_creation_in_open_directory_do_not_grow_with_mounts(cluster):
    """Each mount has the directory open, and so leases it again after each revocation."""
    create_cluster(cluster, 200, "--meta-shards=1")
    meta_processes = list_role_processes(cluster, "meta")
    results = {}
    for mount_count in 25, 50, 100, 200:
        directories = [mount / str(mount_count) for mount in cluster.mounts[:mount_count]]
        directories[0].mkdir()
        descriptors = [os.open(directory, os.O_RDONLY) for directory in directories]
        initial_counts = count_events(cluster, meta_processes)
        run_simultaneously(lambda index: os.mknod(directories[index] / str(index)), mount_count)
        counts = count_events(cluster, meta_processes) - initial_counts
        results[mount_count] = (counts["revocations"] + counts["get_inodes"]) / mount_count
        for descriptor in descriptors:
            os.close(descriptor)
        assert len(os.listdir(directories[-1])) == mount_count
    print(f"{results=}")
    assert results[200] <= MAX_MESSAGES_PER_APPEND, results


@pytest.mark.parametrize("mount_count, write_count", [
    pytest.param(10, 20, id="rounds"),
    pytest.param(140, 4, id="paused_rounds_and_long_heartbeats", marks=pytest.mark.scale),
])
def test_synced_write_reaches_every_holder_through_rounds(cluster, mount_count, write_count):
    """All mounts map one file and each write one byte at once, so revocations share rounds."""
    create_cluster(cluster, mount_count, "--meta-shards=1")
    (cluster.mounts[0] / "file").write_bytes(bytes(mount_count))

    def write_and_check(index):
        descriptor = os.open(cluster.mounts[index] / "file", os.O_WRONLY)
        stale_reads = []
        for value in range(1, write_count + 1):
            os.pwrite(descriptor, bytes([value]), index)
            os.fsync(descriptor)
            stale_reads += [(index, value, reader) for reader, mapping in enumerate(mappings)
                            if mapping[index] != value]
        return stale_reads

    mappings = [mmap.mmap(os.open(mount / "file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
                for mount in cluster.mounts]
    assert sum(run_simultaneously(write_and_check, mount_count), []) == []
