"""Every kind of read at the end of a file that another mount extends."""

import itertools
import multiprocessing
import os
import random
import signal
import time

import pytest

from mappings.test_kernel_state_after_loss import PAGE_SIZE, map_file, read_memory, read_with_aio
from support import MIB, make_depot_option, start_workers, wait_until

TAIL_SIZE = 3000


def copy_tail(copy_bytes, output, offset):
    os.lseek(output, 0, os.SEEK_SET)
    return os.pread(output, copy_bytes(offset), 0)


def create_readers(path):
    """Returns functions by name that read at least TAIL_SIZE bytes at an offset."""
    descriptor, direct_descriptor = (os.open(path, flags) for flags in (os.O_RDONLY, os.O_DIRECT))
    output = os.open(f"{path}.{os.getpid()}", os.O_RDWR | os.O_CREAT)
    memory_file = os.memfd_create("copy")
    address = map_file(direct_descriptor, 1024 * MIB)

    def read_mapping(offset):
        return read_memory(address + offset, os.fstat(descriptor).st_size - offset) or b""

    return {
        "direct": lambda offset: os.pread(direct_descriptor, 2 * PAGE_SIZE, offset),
        "aio_length": lambda offset: b"x" * read_with_aio(direct_descriptor, offset, None),
        "mapping": read_mapping,
        "sendfile": lambda offset: copy_tail(
            lambda start: os.sendfile(memory_file, descriptor, start, 2 * PAGE_SIZE),
            memory_file, offset),
        "copy_file_range": lambda offset: copy_tail(
            lambda start: os.copy_file_range(descriptor, output, 2 * PAGE_SIZE, start),
            output, offset)}


def follow_appends(cluster, disturb):
    """Checks the reads on mount 0 until `disturb` returns."""
    saved_size = multiprocessing.RawValue("q", TAIL_SIZE)
    is_finished = multiprocessing.RawValue("b", False)

    def append_records(_):
        descriptor = os.open(cluster.mounts[1] / "file", os.O_WRONLY | os.O_APPEND | os.O_SYNC)
        generator = random.Random(1)
        while not is_finished.value:
            saved_size.value += os.write(descriptor, b"x" * generator.randrange(1, 2000))

    def check_reads(index):
        name, read = list(create_readers(cluster.mounts[0] / "file").items())[index]
        while not is_finished.value:
            offset = saved_size.value - TAIL_SIZE
            content = read(offset)
            assert TAIL_SIZE <= len(content) == content.count(b"x"), f"{name=}, {offset=}"

    collectors = start_workers(append_records, 1), start_workers(check_reads, 5)
    disturb(saved_size)
    is_finished.value = True
    for collect_results in collectors:
        collect_results()
    assert saved_size.value > TAIL_SIZE


def create_log(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].write_bytes(b"x" * TAIL_SIZE)
    return paths


@pytest.mark.parametrize("changing_mount", [0, 1], ids=["setattr_reply", "remote_permissions"])
def test_reads_beside_attribute_changes(cluster, changing_mount):
    path = create_log(cluster)[changing_mount]

    def change_attributes(_):
        deadline = time.monotonic() + 8
        for step in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
            os.chmod(path, 0o644 + step % 2)
            os.chown(path, step % 2, 0)
            os.utime(path, (step, step))
            os.stat(cluster.mounts[0] / "file")

    follow_appends(cluster, change_attributes)


def test_reads_beside_failovers(cluster):
    create_log(cluster)

    def restart_metadata_nodes(saved_size):
        for name in 2 * [name for name in cluster.get_processes() if name.startswith("meta")]:
            cluster.stop_processes(name, signal_number=signal.SIGKILL)
            old_size = saved_size.value
            assert wait_until(lambda: saved_size.value > old_size + 10 * PAGE_SIZE, 60)
            cluster.start_process(name)
            assert wait_until(lambda: cluster.get_health() == "ok", 60)

    follow_appends(cluster, restart_metadata_nodes)
