"""A segment has an unreadable block that no file references."""

import os
import time

import pytest

from support import (KIB, LEASE_SECONDS, check_precondition, find_read_error, make_content,
                     make_depot_option, wait_until)

BLOCK_SIZE = 4 * KIB
FILE_SIZE = 64 * KIB


def corrupt_content(cluster, depot_names, pattern):
    """Inverts one bit of `pattern` in the allocation that holds it, on each of `depot_names`."""
    corrupted_count = 0
    for name in depot_names:
        for path in (cluster.get_data_directory(name) / "allocations").iterdir():
            offset = path.read_bytes().find(pattern)
            if offset >= 0:
                with open(path, "r+b") as file:
                    file.seek(offset)
                    file.write(bytes([pattern[0] ^ 1]))
                corrupted_count += 1
    check_precondition(corrupted_count == len(depot_names), f"{corrupted_count=}")


def overwrite_block(path, content, offset):
    """Replaces the block at `offset` of `path`, which holds `content`; returns the new content."""
    block = make_content("new", BLOCK_SIZE)
    descriptor = os.open(path, os.O_WRONLY)
    os.pwrite(descriptor, block, offset)
    os.fsync(descriptor)
    os.close(descriptor)
    return content[:offset] + block + content[offset + BLOCK_SIZE:]


@pytest.mark.parametrize("corrupt_count", [1, 0], ids=["corrupt_dead_block", "control"])
def test_intact_files_are_rebuilt(cluster, corrupt_count):
    """After the loss of two copies, a corrupt block of a deleted file blocks no rebuild."""
    cluster.create("--no-throttle", "--meta-shards=1", make_depot_option(ssd=6), mount_count=2)
    paths = [cluster.mounts[0] / f"file{index}" for index in range(20)]
    for path in paths:
        path.write_bytes(make_content(path.name, FILE_SIZE))
    survivor, *lost_names = cluster.list_fragment_depots(paths[0])
    deleted_path = paths.pop(1)
    deleted_path.unlink()
    corrupt_content(cluster, [survivor][:corrupt_count],
                    make_content(deleted_path.name, FILE_SIZE)[32 * KIB:][:32])

    cluster.kill_by_name(*lost_names)
    wait_until(lambda: not set(lost_names) & set(cluster.list_fragment_depots(paths[0])),
               4 * LEASE_SECONDS)
    status = cluster.run_exnode("status", check=False).stdout
    cluster.kill_by_name(survivor)
    error = find_read_error(cluster.mounts[1] / "file19", make_content("file19", FILE_SIZE))
    assert error is None, f"{error=}; status before the third loss:\n{status}"


@pytest.mark.parametrize("corrupt_count", [1, 0], ids=["corrupt_dead_block", "control"])
def test_read_ignores_overwritten_block(cluster, corrupt_count):
    """A file whose every byte has an intact, reachable copy is readable."""
    cluster.create("--no-throttle", "--meta-shards=1", make_depot_option(ssd=6), mount_count=2)
    path = cluster.mounts[0] / "file"
    content = make_content("old", FILE_SIZE)
    path.write_bytes(content)
    survivor, *lost_names = cluster.list_fragment_depots(path)
    corrupt_content(cluster, [survivor][:corrupt_count], content[32 * KIB:][:32])
    content = overwrite_block(path, content, 32 * KIB)
    cluster.kill_by_name(*lost_names)

    start_time = time.monotonic()
    error = find_read_error(cluster.mounts[1] / "file", content)
    assert error is None, f"{error=} after {time.monotonic() - start_time:.0f} s"
