"""A failover to a metadata node whose clock is behind, with 30 s between lease renewals."""

import struct
import time

import pytest

from partitions import DEFAULT_LEASE_SECONDS
from support import KIB, find_read_error, make_content, make_depot_option

DEPOT_NAMES = [f"ssd-{index}" for index in range(3)]


def set_clock_offset(cluster, name, seconds):
    with open(cluster.directory / "faults" / name / "control", "r+b") as file:
        file.write(struct.pack("q", seconds))


@pytest.mark.parametrize("offset_seconds", [-7200, 0], ids=["two_hours_behind", "control"])
def test_read_after_failover(cluster, monkeypatch, offset_seconds):
    """A wrong wall clock on the new leader fails no read."""
    monkeypatch.setenv("LD_PRELOAD", str(cluster.binary.parent / "fault_shim.so"))
    # 120 shards give the renewal interval of 20 or more shards with 600 depots.
    cluster.create("--no-throttle", "--meta-shards=120", make_depot_option(ssd=3), mount_count=2,
                   lease_seconds=DEFAULT_LEASE_SECONDS)
    content = make_content("file", 64 * KIB)
    (cluster.mounts[0] / "file").write_bytes(content)
    nodes = [process for process in cluster.get_processes().values() if process["role"] == "meta"]
    leader_name, = [node["name"] for node in nodes if 0 in node["leader_of"]]
    for node in nodes:
        if node["name"] != leader_name:  # Either follower may win the election.
            set_clock_offset(cluster, node["name"], offset_seconds)
    cluster.stop_processes(*DEPOT_NAMES)  # Aligns the renewals, which start within 1 s.
    cluster.start_all()
    time.sleep(1.2)

    cluster.stop_processes(leader_name)
    start_time = time.monotonic()
    error = find_read_error(cluster.mounts[1] / "file", content)
    assert error is None, (f"{error=} after {time.monotonic() - start_time:.0f} s: "
                           f"{cluster.read_logs('mount1').splitlines()[-1]}")
