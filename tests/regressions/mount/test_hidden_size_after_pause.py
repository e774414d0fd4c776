"""VC1, VC2: calls on an idle read-only handle after a fault has hidden the kernel's size."""

import fcntl
import multiprocessing
import os
import struct
import time

import pytest

from mappings.test_two_mounts import read_kernel_size
from small_cluster import (create_small_cluster, get_pids, resume_processes, suspend_mount,
                           suspend_processes, wait_until_idle)
from support import check_precondition, make_content, start_workers, wait_until

CONTENT = make_content("file", 100)
LOCK_FORMAT = "hhqqi"


def send_file(descriptor, _):
    """Returns the bytes that a loop of sendfile calls transfers, or at least 1 MiB of them."""
    with open(os.memfd_create("target"), "r+b", buffering=0) as target:
        while target.tell() < 1 << 20 and os.sendfile(target.fileno(), descriptor, None, 1 << 20):
            pass
        return os.pread(target.fileno(), 1 << 21, 0)


def copy_file(descriptor, path):
    with open(path.parents[1] / "mnt0" / f"{path.name}.copy", "w+b", buffering=0) as target:
        while target.tell() < 1 << 20 and os.copy_file_range(descriptor, target.fileno(), 1 << 20):
            pass
        return os.pread(target.fileno(), 1 << 21, 0)


def find_lock_offset(path):
    with open(path, "rb") as other:
        query = struct.pack(LOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
        return struct.unpack(LOCK_FORMAT, fcntl.fcntl(other, fcntl.F_GETLK, query))[2]


def lock_end(descriptor, path):
    fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, -10, os.SEEK_END)
    return find_lock_offset(path)


def lock_high_offset(descriptor, path):
    fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, 1 << 62)
    return find_lock_offset(path)


CALLS = [(send_file, CONTENT), (copy_file, CONTENT), (lock_end, len(CONTENT) - 10),
         (lock_high_offset, 1 << 62), (lambda *_: None, None)]


@pytest.mark.parametrize("paused_prefix", ["mount0", "meta"])
def test_calls_that_start_with_hidden_size(cluster, paused_prefix):
    mount, other_mount = create_small_cluster(cluster)
    pids = get_pids(cluster)
    descriptors = []
    for index in range(len(CALLS)):
        (other_mount / str(index)).write_bytes(CONTENT)
        descriptors.append(os.open(mount / str(index), os.O_RDONLY))
    barrier = multiprocessing.Barrier(len(CALLS) + 1, timeout=60)

    def run_call(index):
        barrier.wait()
        barrier.wait()
        return CALLS[index][0](descriptors[index], other_mount / str(index))

    def list_kernel_sizes():
        return [read_kernel_size(descriptor) for descriptor in descriptors]

    collect_results = start_workers(run_call, len(CALLS))
    barrier.wait()
    time.sleep(1)
    wait_until_idle(pids["mount0"])
    paused_pids = [pid for name, pid in pids.items() if name.startswith(paused_prefix)]
    (suspend_mount if paused_prefix == "mount0" else suspend_processes)(*paused_pids)
    is_hidden = wait_until(lambda: min(list_kernel_sizes()) > len(CONTENT), 30)
    barrier.wait()
    time.sleep(0.3)
    resume_processes(*paused_pids)
    check_precondition(is_hidden, "the sizes were not hidden")
    assert collect_results() == [result for _, result in CALLS]
    assert wait_until(lambda: set(list_kernel_sizes()) == {len(CONTENT)}, 30)
