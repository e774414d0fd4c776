"""A user's bandwidth limit under asynchronous I/O. Needs the package `fio`."""

import json

import pytest

from credentials import SMALL_CLUSTER
from support import MIB, USER_ID, create_file, run_command

LIMIT_BYTES_PER_SECOND = 4_000_000


@pytest.mark.parametrize("engine, queue_depth", [("libaio", 64), ("io_uring", 64),
                                                 pytest.param("libaio", 1, id="control")])
def test_limit_bounds_one_thread(cluster, engine, queue_depth):
    """One thread, whose one call a second is below the limit, reads at most twice the limit."""
    cluster.create(*SMALL_CLUSTER)
    path = create_file(cluster.mounts[0] / "input", bytes(64 * MIB), USER_ID)
    cluster.run_exnode("limit", "set", "--user", USER_ID, "--bandwidth",
                       f"{LIMIT_BYTES_PER_SECOND}B/s")
    result = run_command("fio", "--name=reader", f"--filename={path}", "--rw=read", "--bs=1M",
                         "--direct=1", f"--ioengine={engine}", f"--iodepth={queue_depth}",
                         "--time_based", "--ramp_time=4", "--runtime=5", "--thread",
                         "--output-format=json", user=USER_ID)
    bytes_per_second = json.loads(result.stdout)["jobs"][0]["read"]["bw_bytes"]
    assert bytes_per_second < 2 * LIMIT_BYTES_PER_SECOND, f"bytes_per_second={bytes_per_second}"
