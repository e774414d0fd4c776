"""An extending FALLOC_FL_ZERO_RANGE beside a reader on another mount."""

import ctypes
import os
import threading

from support import check_precondition, libc, make_depot_option

FALLOC_FL_ZERO_RANGE = 0x10
RANGE_LENGTH = 4096


def test_extending_zero_range_is_atomic(cluster):
    """No read returns the zeros without the new size."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)

    def wait_for_change(name):
        """Records the length of the first changed content that mount 1 reads."""
        with open(cluster.mounts[1] / name, "rb", buffering=0) as file:
            while (content := os.pread(file.fileno(), RANGE_LENGTH, 0)) == b"x":
                pass
            observed_lengths.append(len(content))

    observed_lengths = []
    for index in range(40):
        path = cluster.mounts[0] / str(index)
        path.write_bytes(b"x")
        reader = threading.Thread(target=wait_for_change, args=(path.name,), daemon=True)
        reader.start()
        with path.open("r+b") as file:
            result = libc.fallocate(file.fileno(), FALLOC_FL_ZERO_RANGE, ctypes.c_long(0),
                                    ctypes.c_long(RANGE_LENGTH))
        check_precondition(result == 0, f"fallocate failed with errno {ctypes.get_errno()}")
        reader.join()
    assert observed_lengths == [RANGE_LENGTH] * 40
