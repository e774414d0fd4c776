"""One migrator reaches the metadata nodes, but none of the depots."""

import ipaddress
import re
import time

from support import (KIB, capture_error, check_precondition, libc, make_depot_option, run_command,
                     write_files)

CLONE_NEWNET = 0x40000000
FAULT_SECONDS = 30
DEPOT_COUNTS = (6, 12, 16)


def get_source_address(name):
    """Returns the address from which fault_shim.so makes process `name` connect."""
    digest = 0
    for byte in name.encode():
        digest = (digest * 257 + byte) % 16_777_213
    return str(ipaddress.IPv4Address("127.0.0.1") + digest)


def drop_packets(source_address, ports):
    run_command("nft", "add table ip faults; "
                "add chain ip faults input { type filter hook input priority 0; }; "
                f"add rule ip faults input ip saddr {source_address} "
                f"tcp dport {{ {', '.join(ports)} }} drop")


def test_isolated_migrator_takes_no_depot_out_of_service(cluster):
    """Depots that the mount reaches stay up."""
    check_precondition(libc.unshare(CLONE_NEWNET) == 0, "cannot create a network namespace")
    run_command("ip", "link", "set", "lo", "up")
    cluster.create("--no-throttle", make_depot_option(*DEPOT_COUNTS), "--migrators", 1,
                   lease_seconds=20)
    cluster.stop_processes("migrator0")
    run_command("env", f"LD_PRELOAD={cluster.binary.parent / 'fault_shim.so'}", cluster.binary,
                "cluster", "start", cluster.directory, "migrator0")
    policies = ("mirror", "capacity", "archive")
    for policy in policies:
        (cluster.mounts[0] / policy).mkdir()
        cluster.run_exnode("policy", "set", policy, policy)
    drop_packets(get_source_address("migrator0"),
                 [process["address"].rpartition(":")[2]
                  for process in cluster.get_processes().values()
                  if process["role"] == "depot"])

    def list_down_depots():
        pattern = r"depot (\S+) \(ID \d+\) becomes DEPOT_STATE_(?:DOWN|LOST)"
        return re.findall(pattern, cluster.read_logs("meta*"))

    deadline = time.monotonic() + FAULT_SECONDS
    errors, max_latency, checked_count = [], 0, 0
    while time.monotonic() < deadline:
        time.sleep(0.1)
        if len(list_down_depots()) > checked_count:
            time.sleep(0.7)
            for policy in policies:
                start_time = time.monotonic()
                errors.append(capture_error(write_files, cluster.mounts[0] / policy / "f", 1, KIB))
                max_latency = max(max_latency, time.monotonic() - start_time)
            checked_count = len(list_down_depots())
    down_depots = list_down_depots()
    assert not down_depots, (
        f"{len(set(down_depots))} of {sum(DEPOT_COUNTS)} healthy depots went down, "
        f"{len(down_depots)} times in all; max_write_latency={max_latency:.1f} s, "
        f"write_errors={[error for error in errors if error]}")
