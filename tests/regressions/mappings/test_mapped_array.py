"""Arrays that processes on one or two mounts fill through shared mappings."""

import mmap
import multiprocessing
import os
import random
import signal
import threading
import time
from pathlib import Path

import pytest

from mappings.test_kernel_state_after_loss import map_file
from preload import restart_with_library
from small_cluster import suspend_mount
from support import KIB, MIB, make_content, make_depot_option, run_workers, start_workers

PAGE_SIZE = mmap.PAGESIZE


def create_array(cluster, content, *options):
    """Starts a cluster with two mounts, and returns the path of one file on each."""
    cluster.create(make_depot_option(ssd=4), *options, mount_count=2)
    paths = [mount / "array" for mount in cluster.mounts]
    paths[1].write_bytes(content)
    return paths


def count_wrong_pages(path, expected):
    content = path.read_bytes()
    assert len(content) == len(expected)
    return sum(content[offset:offset + PAGE_SIZE] != expected[offset:offset + PAGE_SIZE]
               for offset in range(0, len(expected), PAGE_SIZE))


def get_peak_memory(pid):
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) * KIB


def test_mapping_beyond_dirty_limit_keeps_remote_bytes(cluster):
    """The stores in a page whose copy was forgotten are found, in bounded memory and extents."""
    size = 192 * MIB
    paths = create_array(cluster, b"", "--no-throttle")
    cluster.stop_processes("mount0")
    with open(cluster.get_config_path("mount0"), "a") as config_file:
        config_file.write("\ndirty_limit = '32MiB'\n")
    cluster.start_process("mount0")
    pid = cluster.get_processes()["mount0"]["pid"]
    os.truncate(paths[1], size)
    initial_memory = get_peak_memory(pid)
    expected = bytearray(b"\1\0\0\0\0\0\0\0" * (size // 8))
    mapping = mmap.mmap(os.open(paths[0], os.O_RDWR), size)
    assert not any(mapping[::PAGE_SIZE])
    assert get_peak_memory(pid) - initial_memory < size // 2
    mapping[:] = expected
    writer = os.open(paths[1], os.O_WRONLY | os.O_SYNC)
    for offset in range(1, size, 16 * MIB):
        os.pwrite(writer, b"remote", offset)
        expected[offset:offset + 6] = b"remote"
    mapping.flush()
    assert count_wrong_pages(paths[1], expected) == 0
    assert len(cluster.query_json("show", "array")["extents"]) < size // PAGE_SIZE


def test_unlocked_stores_from_two_mounts_share_pages(cluster):
    """Each worker changes only its own records, and always reads its last value of each."""
    record_size, record_count, worker_count = 24, 1024, 4
    paths = create_array(cluster, bytes(record_size * record_count), "--no-throttle")
    deadline = time.monotonic() + 15

    def change_records(index):
        generator, records = random.Random(index), {}
        descriptor = os.open(paths[index % 2], os.O_RDWR)
        mapping = mmap.mmap(descriptor, record_size * record_count)
        while time.monotonic() < deadline:
            offset = generator.randrange(index, record_count, worker_count) * record_size
            expected = records.get(offset, bytes(record_size))
            assert mapping[offset:offset + record_size] == expected, f"offset={offset}"
            records[offset] = generator.randbytes(record_size)
            if generator.random() < 0.9:
                mapping[offset:offset + record_size] = records[offset]
            else:
                os.pwrite(descriptor, records[offset], offset)
            if generator.random() < 0.05:
                mapping.flush()
        mapping.flush()
        return records

    results = run_workers(change_records, worker_count)
    for content in map(Path.read_bytes, paths):
        assert [offset for records in results for offset, record in records.items()
                if content[offset:offset + record_size] != record] == []


@pytest.mark.parametrize("writer_mount", [0, 1], ids=["same_mount", "other_mount"])
def test_read_into_mapping_beside_synced_writes(cluster, writer_mount):
    """Commits to the last page of a file keep the other pages, which a read may have pinned."""
    size, chunk_size = 32 * MIB, 256 * KIB
    content = make_content("source", size)
    paths = create_array(cluster, bytes(size + 1), "--no-throttle")
    (cluster.mounts[1] / "source").write_bytes(content)

    def write_last_byte(_):
        descriptor = os.open(paths[writer_mount], os.O_WRONLY | os.O_SYNC)
        while True:
            os.pwrite(descriptor, b"\0", size)

    start_workers(write_last_byte, 1)
    source = os.open(cluster.mounts[0] / "source", os.O_RDONLY | os.O_DIRECT)
    mapping = mmap.mmap(os.open(paths[0], os.O_RDWR), size)
    for _ in range(5):
        mapping[:] = bytes(size)
        for offset in range(0, size, chunk_size):
            os.preadv(source, [memoryview(mapping)[offset:offset + chunk_size]], offset)
        mapping.flush()
        assert count_wrong_pages(paths[1], content + b"\0") == 0


def test_ranks_that_each_set_the_size_keep_their_stores(cluster):
    """Truncations on two mounts with dirty pages neither fail nor wait for each other."""
    rank_count, block_size, step_count = 8, 5000, 100
    paths = create_array(cluster, b"", "--no-throttle")

    def store_blocks(rank):
        for step in range(step_count):
            descriptor = os.open(f"{paths[rank % 2]}{step}", os.O_RDWR | os.O_CREAT)
            os.ftruncate(descriptor, rank_count * block_size)
            with mmap.mmap(descriptor, 0) as mapping:
                mapping[rank * block_size:(rank + 1) * block_size] = bytes([1 + rank]) * block_size
                os.ftruncate(descriptor, rank_count * block_size)
            os.close(descriptor)

    run_workers(store_blocks, rank_count)
    expected = b"".join(bytes([1 + rank]) * block_size for rank in range(rank_count))
    assert [step for step in range(step_count)
            if Path(f"{paths[0]}{step}").read_bytes() != expected] == []


@pytest.mark.parametrize("source_mount, has_mapping_query", [
    pytest.param(0, True, id="same_mount"),
    pytest.param(0, False, id="same_mount_before_linux_6_11"),
    pytest.param(1, True, id="other_file_system", marks=pytest.mark.xfail(
        reason="R10: mmap detaches the pages that another file system's direct read has pinned",
        strict=False))])
def test_read_into_mapping_beside_mmap(cluster, source_mount, has_mapping_query):
    """Each mmap makes the kernel drop all pages of its file."""
    size, chunk_size = 16 * MIB, 1280 * KIB + 7
    content = make_content("source", size)
    paths = create_array(cluster, bytes(size))
    (cluster.mounts[1] / "source").write_bytes(content)
    if not has_mapping_query:
        restart_with_library(cluster, Path(__file__).with_name("refuse_mapping_query.c"))

    def map_repeatedly(_):
        descriptor = os.open(paths[0], os.O_RDWR)
        while True:
            mmap.mmap(descriptor, size).close()
            time.sleep(0.005)

    start_workers(map_repeatedly, 1)
    # Without O_DIRECT, a read from the page cache pins no destination page.
    source = open(os.open(cluster.mounts[source_mount] / "source", os.O_DIRECT), "rb", buffering=0)
    mapping = mmap.mmap(os.open(paths[0], os.O_RDWR), size)
    for index, offset in enumerate(range(0, size, chunk_size)):
        view = memoryview(mapping)[offset:offset + chunk_size]
        if index % 2:
            source.readinto(view)
        else:
            os.preadv(source.fileno(), [view[:100], view[100:]], offset)
            source.seek(offset + chunk_size)
    mapping.flush()
    assert count_wrong_pages(paths[1], content) == 0


def test_extension_beside_write_back_of_the_last_page(cluster):
    """A write-back zeroes its page beyond the kernel's size, which can lag behind the file's."""
    record_size, worker_count = 200, 4
    step_size = record_size * worker_count
    cluster.create(make_depot_option(ssd=4), "--no-throttle", mount_count=3)
    for name in "mount0", "mount1", "mount2":
        cluster.stop_processes(name)
        with open(cluster.get_config_path(name), "a") as config_file:
            config_file.write("\ndirty_limit = '32MiB'\n")
        cluster.start_process(name)
    paths = [mount / "array" for mount in cluster.mounts]
    paths[0].write_bytes(b"I" * 8 * step_size)
    size, deadline = multiprocessing.RawValue("q", 8 * step_size), time.monotonic() + 22

    def evict_page_copies(_):
        descriptor = os.open(f"{paths[0]}.other", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, 64 * MIB)
        while time.monotonic() < deadline:
            assert not any(mmap.mmap(descriptor, 0)[::PAGE_SIZE])

    def extend_file(_):
        descriptors = [os.open(path, os.O_WRONLY | os.O_SYNC) for path in paths]
        while time.monotonic() < deadline:
            os.pwrite(random.choice(descriptors), b"I" * step_size, size.value)
            size.value += step_size
            time.sleep(0.01)

    def store_records(index):
        descriptor, records, mapping = os.open(paths[index % 2], os.O_RDWR), {}, b""
        while time.monotonic() < deadline:
            if len(mapping) < size.value:
                mapping = mmap.mmap(descriptor, size.value)
            offset = len(mapping) - random.randint(1, 8) * step_size + index * record_size
            assert mapping[offset:offset + record_size] == records.get(offset, b"I" * record_size)
            records[offset] = os.urandom(record_size)
            if random.random() < 0.9:
                mapping[offset:offset + record_size] = records[offset]
            else:
                os.pwrite(descriptor, records[offset], offset)
            if random.random() < 0.05:
                mapping.flush()
        mapping.flush()
        content = paths[2].read_bytes()
        assert all(content.startswith(record, offset) for offset, record in records.items())

    collectors = [start_workers(evict_page_copies, 1), start_workers(extend_file, 1)]
    run_workers(store_records, worker_count)
    for collect_results in collectors:
        collect_results()


@pytest.mark.xfail(reason="R10: mmap detaches a clean pinned page without a request", strict=False)
def test_pinned_page_survives_mmap_on_a_stopped_mount(cluster):
    paths = create_array(cluster, bytes(PAGE_SIZE), "--no-throttle")
    (cluster.mounts[1] / "source").write_bytes(b"S" * PAGE_SIZE)
    source = os.open(cluster.mounts[1] / "source", os.O_RDONLY | os.O_DIRECT)
    descriptor = os.open(paths[0], os.O_RDWR)
    mapping = mmap.mmap(descriptor, PAGE_SIZE)
    target_pid, source_pid = (cluster.get_processes()[f"mount{index}"]["pid"] for index in (0, 1))
    suspend_mount(source_pid)
    wait_for_read = start_workers(lambda _: os.preadv(source, [mapping], 0), 1)
    time.sleep(0.5)
    mapping.flush()
    suspend_mount(target_pid)
    time.sleep(0.02)
    timer = threading.Timer(0.2, os.kill, [target_pid, signal.SIGCONT])
    timer.start()
    map_file(descriptor, PAGE_SIZE)
    timer.join()
    os.kill(source_pid, signal.SIGCONT)
    assert wait_for_read() == [PAGE_SIZE]
    mapping.flush()
    assert paths[1].read_bytes() == b"S" * PAGE_SIZE
