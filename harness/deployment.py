"""Configures a test cluster for a list of hosts, and starts or signals one host's daemons.

Run `create` once, copy its output directory to every host, and run `start` on each. The output
holds every daemon's key, so it suits only test clusters.
"""

import argparse
import json
import os
import signal
import subprocess
from pathlib import Path

from harness.cluster import BIN_DIRECTORY, Json, run_exnode

FIRST_PORT = 7000
ROLES = ["meta", "depot", "migrator", "mount"]


def list_daemons(arguments: argparse.Namespace) -> list[tuple[str, str, Json]]:
    """Return the host, the role and the role's own keys of each daemon."""
    daemons = []
    for index, host in enumerate(arguments.meta_hosts):
        daemons.append((host, "meta", {"name": f"meta-{host}", "node_id": index + 1,
                                       "room": "abc"[index % 3]}))
    for index, entry in enumerate(arguments.depot_hosts):
        host, *tiers = entry.split("/")
        for position, tier in enumerate(tiers or arguments.tiers):
            suffix = f"-{position}" if tiers.count(tier) > 1 else ""
            daemons.append((host, "depot", {"name": f"{tier}-{host}{suffix}", "tier": tier,
                                            "room": "ab"[index % 2]}))
    for host in arguments.migrator_hosts:
        daemons.append((host, "migrator", {"name": f"migrator-{host}", "host": host}))
    for host in arguments.mount_hosts:
        daemons.append((host, "mount", {"name": f"mount-{host}",
                                        "mount_point": str(arguments.mount_point)}))
    return daemons


def create_deployment(arguments: argparse.Namespace) -> None:
    config_paths = []
    daemons = list_daemons(arguments)
    for host, role, keys in daemons:
        directory = arguments.directory / host / role / keys["name"]
        port = FIRST_PORT + 2 * len(list(arguments.directory.glob(f"{host}/*/*")))
        keys.update(credentials_dir=".", metrics_address=f"{host}:{port + 1}",
                    meta_addresses=[f"{name}:{FIRST_PORT}" for name in arguments.meta_hosts],
                    encrypt_remote_data=not arguments.plaintext_data)
        if "room" in keys:
            keys.update(listen_address=f"{host}:{port}",
                        data_dir=str(arguments.data_directory / keys["name"]))
        directory.mkdir(parents=True)
        # For these value types, JSON and TOML have the same syntax.
        (directory / "config.toml").write_text(
            "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items()))
        config_paths.append(directory / "config.toml")
    authority = arguments.directory / "authority"
    run_exnode("init", authority, *config_paths[:len(arguments.meta_hosts)],
               "--meta-shards", arguments.meta_shards, "--lease-period", arguments.lease_period)
    for (_, role, keys), path in zip(daemons, config_paths):
        run_exnode("certificate", "issue", authority, path.parent, "--name", keys["name"],
                   "--role", role,
                   *(["--administer"] if arguments.administer and role == "mount" else []))


def start_daemons(arguments: argparse.Namespace) -> None:
    """Start the host's daemons in dependency order, and wait until each serves."""
    for role in arguments.roles:
        for config in sorted(arguments.directory.glob(f"{arguments.host}/{role}/*/config.toml")):
            if role == "meta" and arguments.format:
                run_exnode("meta", "--config", config,
                           "--format", arguments.directory / "authority/founding.map")
            if role == "mount":
                subprocess.run(["umount", "--force", "--lazy", arguments.mount_point],
                               capture_output=True)
                arguments.mount_point.mkdir(parents=True, exist_ok=True)
            log_path = arguments.log_directory / f"{config.parent.name}.log"
            read_end, write_end = os.pipe()
            with open(log_path, "ab") as log, open(read_end, "rb") as ready:
                process = subprocess.Popen(
                    [BIN_DIRECTORY / "exnode", role, "--config", config.resolve(), "--ready-fd",
                     str(write_end)], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                    pass_fds=[write_end])
                os.close(write_end)
                log_path.with_suffix(".pid").write_text(str(process.pid))
                if not ready.read(1):
                    raise SystemExit(f"{config.parent.name} failed to start; see {log_path}")


def signal_daemons(arguments: argparse.Namespace) -> None:
    for role in arguments.roles:
        for directory in arguments.directory.glob(f"{arguments.host}/{role}/*"):
            pid_path = arguments.log_directory / f"{directory.name}.pid"
            if not pid_path.exists():
                continue
            pid = int(pid_path.read_text())
            command_path = Path(f"/proc/{pid}/cmdline")
            if command_path.exists() and directory.name.encode() in command_path.read_bytes():
                os.kill(pid, signal.Signals[f"SIG{arguments.signal}"])


def parse_list(text: str) -> list[str]:
    return text.replace(",", " ").split()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the configuration of all hosts")
    parser.add_argument("--mount-point", type=Path, default=Path("/mnt/exnode"))
    commands = parser.add_subparsers(required=True)
    create = commands.add_parser("create", help="write the configuration and keys")
    create.set_defaults(action=create_deployment)
    for role in ROLES:
        create.add_argument(f"--{role}-hosts", type=parse_list, required=True)
    create.add_argument("--tiers", type=parse_list, default="ssd,capacity,archive",
                        help="a depot host runs one depot of each, unless it is given as "
                             "HOST/TIER/TIER...")
    create.add_argument("--data-directory", type=Path, required=True)
    create.add_argument("--meta-shards", type=int, default=4)
    create.add_argument("--lease-period", default="20s")
    create.add_argument("--administer", action=argparse.BooleanOptionalAction, default=True,
                        help="give every mount the administration right")
    create.add_argument("--plaintext-data", action="store_true", help="turn data encryption off")
    start = commands.add_parser("start", help="start this host's daemons")
    start.set_defaults(action=start_daemons)
    start.add_argument("--format", action="store_true", help="the cluster's first start")
    kill = commands.add_parser("kill", help="signal this host's daemons")
    kill.set_defaults(action=signal_daemons)
    kill.add_argument("--signal", default="KILL", choices=["KILL", "TERM", "STOP", "CONT"])
    for command in start, kill:
        command.add_argument("host")
        command.add_argument("--roles", type=parse_list, default=ROLES)
        command.add_argument("--log-directory", type=Path, required=True)
    arguments = parser.parse_args()
    arguments.action(arguments)


if __name__ == "__main__":
    main()
