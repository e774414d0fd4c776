"""A mount saturates its own link. No process, disk or link has a fault."""

import os
import re
import subprocess

import pytest

from support import (MIB, check_precondition, find_read_error, format_result, libc, make_content,
                     make_depot_option, run_command, run_workers, wait_until)

CLONE_NEWNET = 0x40000000
# The daemons listen on loopback addresses. This setting applies to one network namespace.
ROUTE_LOOPBACK = "echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet"


def create_cluster(cluster, rate):
    """Starts a cluster in a new network namespace, and mount 1 behind a link of `rate`."""
    check_precondition(libc.unshare(CLONE_NEWNET) == 0, "cannot create a network namespace")
    run_command("ip", "link", "set", "lo", "up")
    cluster.create("--no-throttle", make_depot_option(ssd=6, archive=16), mount_count=2,
                   lease_seconds=120)
    holder = subprocess.Popen(["unshare", "--net", "sleep", "300"])
    namespace = f"/proc/{holder.pid}/ns/net"
    check_precondition(
        wait_until(lambda: os.readlink(namespace) != os.readlink("/proc/self/ns/net"), 30),
        "cannot create the mount's network namespace")
    in_namespace = ("nsenter", f"--net={namespace}")
    limit = f"root tbf rate {rate} burst 64kb latency 50ms"
    run_command("sh", "-ec", f"""
        {ROUTE_LOOPBACK}
        ip link add server type veth peer name client netns {holder.pid}
        ip address add 10.0.0.1/24 dev server; ip link set server up
        tc qdisc add dev server {limit}""")
    run_command(*in_namespace, "sh", "-ec", f"""
        {ROUTE_LOOPBACK}
        ip address add 10.0.0.2/24 dev client; ip link set client up
        ip route add default via 10.0.0.1
        tc qdisc add dev client {limit}""")
    cluster.stop_processes("mount1")
    config_path = cluster.get_config_path("mount1")
    config_path.write_text(re.sub(r"(?m)^metrics_address.*", "", config_path.read_text()))
    run_command(*in_namespace, cluster.binary, "cluster", "start", cluster.directory, "mount1")


def get_sent_mib():
    statistics = run_command("tc", "-s", "qdisc", "show", "dev", "server").stdout
    return int(re.search(r"Sent (\d+)", statistics)[1]) // MIB


@pytest.mark.parametrize("rate", ["100mbit"])
def test_reads_succeed_on_saturated_link(cluster, rate):
    """32 readers of one 8 MiB file each get their bytes, which take 22 s at 100 Mbit/s."""
    create_cluster(cluster, rate)
    cluster.run_exnode("policy", "set", ".", "archive")
    content = make_content("file", 8 * MIB)
    for index in range(32):
        (cluster.mounts[0] / f"file{index}").write_bytes(content)

    def read_file(index):
        return find_read_error(cluster.mounts[1] / f"file{index}", content)

    errors = [error for error in run_workers(read_file, 32) if error]
    assert not errors, (f"{len(errors)} of 32 reads failed with {set(errors)}; "
                        f"the link carried {get_sent_mib()} MiB for 256 MiB of files")


@pytest.mark.parametrize("rate", ["20mbit"])
def test_writes_succeed_on_saturated_link(cluster, rate):
    """4 writers save 12 MiB each, whose three copies take 63 s at 20 Mbit/s."""
    create_cluster(cluster, rate)

    def write_file(index):
        result = run_command("dd", "if=/dev/urandom", f"of=file{index}", "bs=1M", "count=12",
                             "conv=fsync", "status=none", cwd=cluster.mounts[1], timeout=140,
                             check=False)
        return format_result(result) if result.returncode != 0 else None

    errors = [error for error in run_workers(write_file, 4) if error]
    assert not errors, f"{len(errors)} of 4 writes failed or took over 140 s: {errors}"
