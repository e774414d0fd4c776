"""SC5: `exnode status` with many shards."""

import re

import pytest

from many_mounts import create_cluster
from support import check_precondition, run_command, wait_until

MAX_SUCCESSIVE_CALL_COUNT = 60


@pytest.mark.parametrize("shard_count", [pytest.param(24, id="24_shards"),
                                         pytest.param(1, id="control_1_shard")])
def test_status_queries_shards_concurrently(cluster, shard_count):
    """The blocking calls of one thread, each a round trip, do not grow with the shard count."""
    create_cluster(cluster, 1, f"--meta-shards={shard_count}")
    check_precondition(wait_until(lambda: cluster.get_health() == "ok", 30), "health is not ok")
    # Without -f, this traces only the main thread. Each control call is one ioctl.
    trace = run_command("strace", "-e", "trace=ioctl", cluster.binary, "status", "--mount",
                        cluster.mounts[0]).stderr
    call_count = len(re.findall(r"^ioctl\(.*_IOC_WRITE", trace, re.MULTILINE))
    print(f"{shard_count=}, {call_count=}")
    assert call_count <= MAX_SUCCESSIVE_CALL_COUNT, f"{shard_count=}, {call_count=}"
