"""A rename over a file whose name has been exchanged with the source's."""

import os
import time

import pytest

from names.test_stale_kernel_state import start_cluster
from support import check_precondition, libc, run_workers

AT_FDCWD, RENAME_EXCHANGE = -100, 2
CONTENTION_SECONDS = 1.1  # After another mount's change, a file gets no attribute timeout.


@pytest.mark.parametrize("exchanging_mount", [0, 1])
def test_replaced_file_has_no_link(cluster, exchanging_mount):
    mounts = start_cluster(cluster)
    pairs = [[mounts[0] / f"{name}{index}" for name in "ab"] for index in range(5)]
    for pair in pairs:
        for path in pair:
            path.touch()
        first, second = (bytes(mounts[exchanging_mount] / path.name) for path in pair)
        result = libc.renameat2(AT_FDCWD, first, AT_FDCWD, second, RENAME_EXCHANGE)
        check_precondition(result == 0, f"renameat2 returned {result}")
    time.sleep(CONTENTION_SECONDS + 2 * exchanging_mount)  # Its directory's entries need 3 s.
    link_counts = []
    for target, source in pairs:
        run_workers(lambda _: source.stat(), 1)
        descriptor = os.open(target, os.O_RDONLY)
        source.rename(target)
        link_counts.append(os.fstat(descriptor).st_nlink)
    assert link_counts == [0] * len(pairs)
