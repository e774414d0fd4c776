"""VC6: a read returns the bytes of one of several overlapping writes, not a mixture."""

import itertools
import os
import time

from small_cluster import create_small_cluster
from support import run_workers

RECORD_SIZE = 3000


def test_read_is_not_torn(cluster):
    mounts = create_small_cluster(cluster, mount_count=4)
    (mounts[0] / "file").write_bytes(bytes(2 * RECORD_SIZE))
    deadline = time.monotonic() + 4

    def write_and_read(index):
        descriptor, run_lengths = os.open(mounts[index % len(mounts)] / "file", os.O_RDWR), set()
        while time.monotonic() < deadline:
            os.pwrite(descriptor, bytes([index + 1]) * RECORD_SIZE, 0)
            os.fsync(descriptor)
            record = os.pread(descriptor, 4096, 0)[:RECORD_SIZE]
            run_lengths.add(tuple(len(list(run)) for _, run in itertools.groupby(record)))
        return run_lengths

    run_lengths = set.union(*run_workers(write_and_read, 8))
    assert run_lengths == {(RECORD_SIZE,)}, run_lengths
