"""A site on one machine: each host is a network namespace, with its own link and cores."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from harness.cluster import BIN_DIRECTORY

HOST_COUNTS = {"meta": 3, "ssd": 8, "capacity": 12, "archive": 16, "client": 4}


@dataclass
class Profile:
    description: str
    roofline_mb_per_s: float  # For mirror -> 6+3; docs/performance.md derives it.
    mebibytes: int  # The site needs five times this much memory.
    link_mbit: int = 0  # 0 leaves the links uncapped.
    depot_keys: dict[str, list[str]] = field(default_factory=dict)  # TOML lines, by tier.
    slow_disk: str = ""  # Of every tier but `ssd`; harness/disk_shim.cpp has the syntax.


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


def run_script(lines: list[str]) -> None:
    subprocess.run(["sh", "-e"], input="\n".join(lines), text=True, check=True)


class Site:
    """Needs private network, mount and PID namespaces, whose end removes everything."""

    def __init__(self, directory: Path, tiers: list[str], shares_cores: bool) -> None:
        self.directory = directory
        roles = [role for role in ["meta", *tiers, "client"] for _ in range(HOST_COUNTS[role])]
        self.hosts = [Host(index, role) for index, role in enumerate(roles, 1)]
        self.storage_hosts = self.select_hosts(*tiers)
        cores = sorted(os.sched_getaffinity(0))
        # A client has two cores, for its mount and its jobs. Hosts share only if cores run out.
        for position, host in enumerate(self.hosts + self.select_hosts("client")):
            host.cores += cores if shares_cores else [cores[position % len(cores)]]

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
        run_script(lines)

    def format_link_command(self, link_mbit: int) -> str:
        """Return a shell command that caps both directions of every link, or with 0 lifts that."""
        queue = f"tbf rate {link_mbit}mbit burst 128kb latency 100ms" if link_mbit else "pfifo"
        return " && ".join(f"tc -n {namespace} qdisc replace dev {device} root {queue}"
                           for host in self.hosts
                           for namespace, device in [("switch", f"port{host.index}"),
                                                     (f"host{host.index}", "eth0")])

    def start_cluster(self, depots_per_host: int, depot_keys: dict[str, list[str]],
                      slow_disk: str) -> None:
        deployment = self.directory / "deployment"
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
                path.write_text("\n".join([path.read_text(), *depot_keys[host.role]]))
            variables = [f"LD_PRELOAD={BIN_DIRECTORY / 'disk_shim.so'}",
                         f"EXNODE_EMULATED_DISK={slow_disk}"]
            subprocess.run(host.wrap_command(
                "env", *(variables if slow_disk and host.role in ("capacity", "archive") else []),
                *command, "--mount-point", mount_point, "start", host.address, "--format",
                "--log-directory", self.directory), check=True)

        with ThreadPoolExecutor(len(self.hosts)) as executor:
            list(executor.map(start_host, self.hosts))
