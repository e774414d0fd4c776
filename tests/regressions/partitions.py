"""Network partitions of single processes, in a private network namespace."""

import ipaddress
import subprocess

from support import check_precondition, libc, run_command

CLONE_NEWNET = 0x40000000
DEFAULT_LEASE_SECONDS = 120


def enter_network_namespace():
    check_precondition(libc.unshare(CLONE_NEWNET) == 0, "cannot create a network namespace")
    run_command("ip", "link", "set", "lo", "up")
    run_command("nft", "add table ip faults; "
                "add chain ip faults input { type filter hook input priority 0; }")


def restart_with_source_address(cluster, name):
    """Restarts process `name` with fault_shim.so, which gives it its own source address."""
    cluster.stop_processes(name)
    run_command("env", f"LD_PRELOAD={cluster.binary.parent / 'fault_shim.so'}", cluster.binary,
                "cluster", "start", cluster.directory, name)


def get_source_address(name):
    digest = 0
    for byte in name.encode():
        digest = (digest * 257 + byte) % 16_777_213
    return str(ipaddress.IPv4Address("127.0.0.1") + digest)


def list_ports(cluster, *roles):
    return [process["address"].rpartition(":")[2]
            for process in cluster.get_processes().values() if process["role"] in roles]


def start_partition(name, ports):
    """Drops the packets between process `name` and the servers on `ports`."""
    address, port_set = get_source_address(name), "{ " + ", ".join(ports) + " }"
    run_command("nft", f"add rule ip faults input ip saddr {address} tcp dport {port_set} drop; "
                f"add rule ip faults input ip daddr {address} tcp sport {port_set} drop")


def end_partitions():
    run_command("nft", "flush chain ip faults input")


def schedule_end_of_partitions(seconds):
    """Uses a process, since a blocked munmap can also block the other threads of this one."""
    subprocess.Popen(["sh", "-c", f"sleep {seconds}; nft flush chain ip faults input"])
