"""A mapping on a connected, running mount, while another of its pages waits for a busy tier."""

import mmap
import os
import time

from support import MIB, check_precondition, make_depot_option, start_workers

DEPOT_COUNT, READER_COUNT = 3, 48
FAULT_COUNT, FAULT_STRIDE = 12, 8 * MIB
FILE_SIZE = (FAULT_COUNT + 2) * FAULT_STRIDE


def read_continuously(path, offset):
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    while True:
        os.pread(descriptor, MIB, offset)


def load_after_delay(mapping, index):
    time.sleep(index / 2)
    return mapping[index * FAULT_STRIDE]


def test_mapping_is_current_while_another_page_is_filled(cluster):
    """A load that starts after another mount's fsync gets the new byte."""
    cluster.create("--no-throttle", make_depot_option(ssd=DEPOT_COUNT), mount_count=2,
                   lease_seconds=120)
    paths = [mount / "file" for mount in cluster.mounts]
    paths[1].write_bytes(b"A" * FILE_SIZE)
    (cluster.mounts[1] / "input").write_bytes(bytes(READER_COUNT * MIB))
    cluster.stop()
    for index in range(DEPOT_COUNT):
        with open(cluster.get_config_path(f"ssd-{index}"), "a") as config_file:
            config_file.write("\nbandwidth_limit = '10MB/s'\n")
    cluster.start_all()

    mapping = mmap.mmap(os.open(paths[0], os.O_RDONLY), FILE_SIZE, prot=mmap.PROT_READ)
    check_precondition(mapping[-1:] == b"A", "the first load gave a wrong byte")
    start_workers(lambda index: read_continuously(cluster.mounts[0] / "input", index * MIB),
                  READER_COUNT)
    time.sleep(2)
    start_workers(lambda index: load_after_delay(mapping, index), FAULT_COUNT)
    writer = os.open(paths[1], os.O_WRONLY)
    os.pwrite(writer, b"B", FILE_SIZE - 1)
    os.fsync(writer)
    start_time, stale_seconds = time.monotonic(), None
    while mapping[-1:] == b"A":
        stale_seconds = time.monotonic() - start_time
        time.sleep(0.01)
    assert stale_seconds is None, f"the old byte was read {stale_seconds:.2f} s after fsync"
