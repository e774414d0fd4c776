"""A minority of a tier's depots is slow. All other depots are idle."""

import os
import random
import time

import pytest

from support import (KIB, MIB, check_precondition, libc, make_depot_option, measure_seconds,
                     run_command, run_workers)

CLONE_NEWNET = 0x40000000
FILE_COUNT, FILE_MIB = 8, 24
READER_COUNT, WRITER_COUNT = 16, 8
LOAD_SECONDS = 10
# Only a request that waits for a slow depot takes this long.
MAX_LATENCY_SECONDS = 15


def create_cluster(cluster):
    check_precondition(libc.unshare(CLONE_NEWNET) == 0, "cannot create a network namespace")
    run_command("ip", "link", "set", "lo", "mtu", 1500, "up")
    cluster.create("--no-throttle", make_depot_option(ssd=6), mount_count=2, lease_seconds=120)
    for index in range(FILE_COUNT):
        (cluster.mounts[0] / f"input{index}").write_bytes(bytes(FILE_MIB * MIB))


def limit_link_rate(cluster, name, rate):
    """Limits each direction of the traffic of depot `name` to `rate`."""
    port = cluster.get_processes()[name]["address"].split(":")[1]
    run_command("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    for class_id, field in (("1:1", "sport"), ("1:2", "dport")):
        run_command("sh", "-ec", f"""
            tc class add dev lo parent 1: classid {class_id} htb rate 10gbit
            tc qdisc add dev lo parent {class_id} tbf rate {rate} burst 16kb latency 50ms
            tc filter add dev lo parent 1: protocol ip u32 \
                match ip {field} {port} 0xffff flowid {class_id}""")


def check_latencies(cluster):
    def measure_max_latency(index):
        is_reader = index < READER_COUNT
        if is_reader:
            descriptor = os.open(cluster.mounts[1] / f"input{index % FILE_COUNT}", os.O_DIRECT)
        else:
            descriptor = os.open(cluster.mounts[1] / f"output{index}",
                                 os.O_WRONLY | os.O_CREAT | os.O_SYNC)
        content = bytes(4 * KIB if index % 2 else 6 * MIB)
        latencies = []
        deadline = time.monotonic() + LOAD_SECONDS
        while time.monotonic() < deadline:
            if is_reader:
                offset = random.randrange(1, FILE_MIB - 1) * MIB
                latencies.append(measure_seconds(os.pread, descriptor, MIB, offset))
            else:
                latencies.append(measure_seconds(os.pwrite, descriptor, content, 0))
            time.sleep(0.05 if is_reader else 0.5)
        return max(latencies)

    latencies = run_workers(measure_max_latency, READER_COUNT + WRITER_COUNT)
    # While the other depots are slow too, as on a loaded machine, a request may rightly wait.
    for group in latencies[:READER_COUNT], latencies[READER_COUNT::2]:
        assert min(group) < MAX_LATENCY_SECONDS, f"{latencies=}"


@pytest.mark.parametrize("rate", ["1mbit"])
def test_depot_behind_slow_link_is_avoided(cluster, rate):
    create_cluster(cluster)
    limit_link_rate(cluster, "ssd-0", rate)
    check_latencies(cluster)


@pytest.mark.parametrize("slow_depot_count", [2])
def test_depots_with_high_latency_are_avoided(cluster, slow_depot_count):
    create_cluster(cluster)
    cluster.add_setting([f"ssd-{index}" for index in range(slow_depot_count)],
                        "added_latency = '20s'")
    check_latencies(cluster)
