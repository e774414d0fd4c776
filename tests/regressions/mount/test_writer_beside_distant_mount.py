"""NW5: a distant mount's synchronous writes delay another mount's write by a few round trips."""

import os
import runpy
import time
from pathlib import Path

import pytest

from support import measure_seconds, run_workers


@pytest.mark.scale
@pytest.mark.parametrize("delay_seconds", [0.6, 0.7, pytest.param(0.05, id="control")])
def test_write_beside_distant_writer_returns(cluster, delay_seconds):
    helpers = runpy.run_path(Path(__file__).with_name("test_stopping_mount.py"))
    helpers["create_proxied_cluster"](cluster, delay_seconds)
    (cluster.mounts[1] / "file").write_bytes(bytes(100))
    deadline = time.monotonic() + 50

    def overwrite_own_range(index):
        descriptor = os.open(cluster.mounts[index] / "file", os.O_RDWR | os.O_DSYNC)
        durations = []
        while time.monotonic() < deadline:
            durations.append(measure_seconds(os.pwrite, descriptor, b"bytes", 50 * index))
        return max(durations)

    stall_seconds = run_workers(overwrite_own_range, 2)[1]
    print(f"{delay_seconds=}, {stall_seconds=:.1f}")
    assert stall_seconds < 4, f"a write on the near mount took {stall_seconds=:.1f}"
