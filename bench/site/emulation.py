"""A site on one machine: each host is a network namespace, with its own link and cores."""

import ctypes
import itertools
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from harness.cluster import BIN_DIRECTORY

HOST_COUNTS = {"meta": 3, "ssd": 8, "capacity": 12, "archive": 16, "client": 4}
# A daemon with more cores polls, depending on the load of the whole machine (common/polling.cpp).
MAX_HOST_CORE_COUNT = 7
# A capped link sends this many bytes at once. The default of 64 KiB is 1.3 ms at 400 Mbit/s.
BURST_BYTES = 16384
BACKGROUND_DSCPS = (1, 8)  # Lower Effort and CS1.


@dataclass
class Profile:
    description: str
    link_mbit: int = 0  # 0 leaves the links uncapped.
    has_priorities: bool = False  # Links serve BACKGROUND_DSCPS last.
    disk_model: str = ""  # Of every tier but `ssd`; see harness/disk_shim.


@dataclass
class Host:
    index: int
    role: str
    cores: list[int] = field(default_factory=list)

    @property
    def address(self) -> str:
        return f"192.168.50.{self.index}"

    def wrap_command(self, *command: object) -> list[str]:
        return ["nsenter", f"--net=/run/netns/host{self.index}",
                "taskset", "--cpu-list", ",".join(map(str, self.cores)), *map(str, command)]

    def enter_namespace(self) -> None:
        """Move the calling thread to this host's network and cores."""
        with open(f"/run/netns/host{self.index}") as namespace:
            if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), 0) != 0:
                raise OSError(ctypes.get_errno(), f"setns failed for {namespace.name}")
        os.sched_setaffinity(0, self.cores)


def run_script(lines: list[str]) -> None:
    subprocess.run(["sh", "-e"], input="\n".join(lines), text=True, check=True)


def divide_cores(cores: list[int]) -> tuple[list[int], list[int], list[int]]:
    """Return disjoint cores for the clients, the metadata nodes and the storage hosts."""
    if len(cores) < 3:
        raise SystemExit(f"core_count={len(cores)}, but the roles need at least 3 cores")
    client_end = round(len(cores) / 4)
    meta_end = client_end + round(len(cores) * 3 / 16)
    return cores[:client_end], cores[client_end:meta_end], cores[meta_end:]


def assign_cores(hosts: list[Host], cores: list[int]) -> None:
    """Halve both lists until hosts share at most MAX_HOST_CORE_COUNT cores."""
    if len(cores) > MAX_HOST_CORE_COUNT:
        assign_cores(hosts[::2], cores[:len(cores) // 2])
        assign_cores(hosts[1::2], cores[len(cores) // 2:])
        return
    for host in hosts:
        host.cores = cores


def assign_tier_cores(hosts: list[Host], cores: list[int]) -> None:
    """Give each role of `hosts` its own part of `cores`, in proportion to its hosts.

    A job's write to one tier must not wait for the emulation of another tier's devices.
    """
    start_index = 0
    for _, group in itertools.groupby(hosts, lambda host: host.role):
        tier_hosts = list(group)
        end_index = start_index + len(tier_hosts)
        first_core, end_core = (index * len(cores) // len(hosts)
                                for index in (start_index, end_index))
        assign_cores(tier_hosts, cores[first_core:max(end_core, first_core + 1)])
        start_index = end_index


def format_core_mask(cores: list[int]) -> str:
    """Return the kernel's notation: words of 32 bits in hexadecimal, the highest first."""
    mask = sum(1 << core for core in cores)
    return ",".join(f"{mask >> shift & 0xffffffff:x}"
                    for shift in reversed(range(0, mask.bit_length(), 32)))


def list_queue_commands(device: str, profile: Profile) -> list[str]:
    """Return the `tc` commands that cap what `device` sends. Each queue holds 100 ms."""
    kilobits = profile.link_mbit * 1000
    commands = [f"qdisc add dev {device} root handle 1: htb default 2"]
    leaves = [(2, 0.99), (3, 0.01)] if profile.has_priorities else [(2, 1)]
    for index, share in [(1, 1), *leaves]:
        commands.append(
            f"class add dev {device} parent 1:{int(index > 1)} classid 1:{index} htb "
            f"rate {kilobits * share:.0f}kbit ceil {kilobits}kbit prio {index} "
            f"burst {BURST_BYTES} cburst {BURST_BYTES} quantum {BURST_BYTES}")
    commands += [f"qdisc add dev {device} parent 1:{index} bfifo limit {kilobits * 100 // 8}"
                 for index, _ in leaves]
    if profile.has_priorities:
        commands += [f"filter add dev {device} parent 1: protocol ip u32 "
                     f"match ip tos {dscp << 2:#x} 0xfc flowid 1:3" for dscp in BACKGROUND_DSCPS]
    return commands


class Site:
    """Needs private network, mount and PID namespaces, whose end removes everything."""

    def __init__(self, directory: Path, tiers: list[str], profile: Profile) -> None:
        self.directory = directory
        self.deployment = directory / "deployment"
        self.disk_switch = directory / "slow-disks"
        self.profile = profile
        roles = [role for role in ["meta", *tiers, "client"] for _ in range(HOST_COUNTS[role])]
        self.hosts = [Host(index, role) for index, role in enumerate(roles, 1)]
        self.storage_hosts = self.select_hosts(*tiers)
        self.cores = sorted(os.sched_getaffinity(0))
        for hosts, cores in zip([self.select_hosts("client"), self.select_hosts("meta"),
                                 self.storage_hosts], divide_cores(self.cores)):
            assign_tier_cores(hosts, cores)

    def select_hosts(self, *roles: str) -> list[Host]:
        return [host for host in self.hosts if host.role in roles]

    def get_mount_point(self, host: Host) -> Path:
        return self.directory / f"mount{host.index}"

    def create_network(self) -> None:
        lines = ["mount -t tmpfs tmpfs /run", "mount -t tmpfs tmpfs /dev/shm",
                 "ip netns attach switch 1", "ip link add name switch up type bridge"]
        for host in self.hosts:
            name, port = f"host{host.index}", f"port{host.index}"
            lines += [f"ip netns add {name}",
                      f"ip link add name {port} type veth peer name eth0 netns {name}",
                      f"ip link set {port} master switch up",
                      f"ip -n {name} address add {host.address}/24 dev eth0",
                      f"ip -n {name} link set eth0 up", f"ip -n {name} link set lo up"]
            if self.profile.link_mbit:
                # Whichever core empties a port's queue would otherwise run the receiver's TCP.
                lines.append(f"ip netns exec {name} sh -c 'echo {format_core_mask(host.cores)} "
                             "> /sys/class/net/eth0/queues/rx-0/rps_cpus'")
            # With priorities, a job's packet passes a larger burst at once.
            if self.profile.link_mbit and not self.profile.has_priorities:
                lines.append(f"ip -n {name} link set eth0 gso_max_size {BURST_BYTES}")
        run_script(lines)

    def set_limits(self, is_enabled: bool) -> None:
        """Turn the profile's slow disks and its caps on both directions of each link on or off."""
        if is_enabled:
            self.disk_switch.touch()
        else:
            self.disk_switch.unlink()
        if not self.profile.link_mbit:
            return
        for host in self.hosts:
            for namespace, device in ("switch", f"port{host.index}"), (f"host{host.index}", "eth0"):
                commands = (list_queue_commands(device, self.profile) if is_enabled
                            else [f"qdisc del dev {device} root"])
                subprocess.run(["tc", "-n", namespace, "-batch", "-"], input="\n".join(commands),
                               text=True, check=True)

    def start_cluster(self, depots_per_host: int, depot_options: list[str]) -> None:
        deployment = self.deployment
        command = [sys.executable, "-m", "harness.deployment", str(deployment)]

        def join_addresses(hosts: list[Host], depot_count: int = 0) -> str:
            return ",".join(host.address + f"/{host.role}" * depot_count for host in hosts)

        subprocess.run([*command, "create", "--data-directory", str(self.directory / "data"),
                        "--no-administer",  # Older versions lack that right.
                        "--meta-hosts", join_addresses(self.select_hosts("meta")),
                        "--depot-hosts", join_addresses(self.storage_hosts, depots_per_host),
                        "--migrator-hosts", join_addresses(self.storage_hosts),
                        "--mount-hosts", join_addresses(self.select_hosts("client"))], check=True)

        def start_host(host: Host) -> None:
            mount_point = self.get_mount_point(host)
            for path in deployment.glob(f"{host.address}/mount/*/config.toml"):
                path.write_text(path.read_text().replace("/mnt/exnode", str(mount_point)))
            for path in deployment.glob(f"{host.address}/depot/*/config.toml"):
                path.write_text("\n".join([path.read_text(), *depot_options]))
            variables = [f"LD_PRELOAD={BIN_DIRECTORY / 'disk_shim.so'}",
                         f"EXNODE_EMULATED_DISK={self.profile.disk_model} {self.disk_switch}"]
            is_slow = self.profile.disk_model and host.role in ("capacity", "archive")
            subprocess.run(host.wrap_command(
                "env", *(variables if is_slow else []),
                *command, "--mount-point", mount_point, "start", host.address, "--format",
                "--log-directory", self.directory), check=True)

        with ThreadPoolExecutor(len(self.hosts)) as executor:
            list(executor.map(start_host, self.hosts))

    def list_daemons(self) -> dict[int, str]:
        """Return the daemons' names by process ID."""
        return {int(path.read_text()): path.stem for path in self.directory.glob("*.pid")}

    def check_daemons(self) -> None:
        """Fail if a daemon has exited. The caller is process 1, and so their parent."""
        for pid, name in self.list_daemons().items():
            if os.waitpid(pid, os.WNOHANG)[0]:
                raise SystemExit(f"{name} exited during the run; --log-directory keeps its log")
