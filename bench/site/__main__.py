"""Measures live tiering on a site that is emulated on this machine's available cores.

Needs root, and memory for six times --mebibytes. bench.site.host measures separate machines.
"""

import argparse
import dataclasses
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from bench.site.emulation import Profile, Site, divide_cores, run_script
from bench.site.host import run_coordinator
from bench.site.options import POLICIES, add_options, parse_options
from bench.site.trace import trace_migration
from harness.cluster import BIN_DIRECTORY

PROFILES = {
    "seeks": Profile("hard disks in every tier but `ssd`", disk_model="rotating"),
    "cores": Profile("only the storage hosts' cores are scarce"),
    "priority-links": Profile("links that serve DSCP LE and CS1 last", 400, has_priorities=True),
    "links": Profile("links with one FIFO queue", 400),
    "iops": Profile("volumes of 200 IOPS and 150 MiB/s in every tier but `ssd`",
                    disk_model="quota"),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", choices=PROFILES, default="links", help="the scarce resource")
    parser.add_argument("--exnode", type=Path, help="the program to measure, of any version")
    parser.add_argument("--link-mbit", type=int, help="caps every link; 400 in the link profiles")
    parser.add_argument("--depots-per-host", type=int, default=1, choices=range(1, 9))
    parser.add_argument("--depot-option", action="append", default=[], metavar="'KEY = VALUE'")
    parser.add_argument("--log-directory", type=Path, help="receives the daemons' logs")
    parser.add_argument("--trace", type=Path, metavar="PATH",
                        help="after the steps, trace one more migration with `perf`, and write "
                             "each slow call's critical path as a line of JSON")
    add_options(parser)
    options = parse_options(parser)
    for path in options.exnode, *(BIN_DIRECTORY / name for name in ["workload", "disk_shim.so"]):
        if path and not path.is_file():
            parser.error(f"{path} does not exist")
    if options.trace and not shutil.which("perf"):
        parser.error("--trace needs `perf`, from the package linux-perf")
    return options


def select_program(exnode: Path, directory: Path) -> None:
    """Make BIN_DIRECTORY a copy with `exnode` in this mount namespace, which no build changes."""
    directory.mkdir()
    shutil.copy(exnode, directory / "exnode")
    for name in "workload", "disk_shim.so":
        shutil.copy(BIN_DIRECTORY / name, directory)
    subprocess.run(["mount", "--bind", directory, BIN_DIRECTORY], check=True)


def measure_site(site: Site, options: argparse.Namespace) -> None:
    first_client = site.select_hosts("client")[0]
    for host in site.hosts:
        if host is not first_client:
            subprocess.Popen(host.wrap_command(
                sys.executable, "-m", "bench.site.host", site.deployment, host.address,
                "--log-directory", site.directory))
    first_client.enter_namespace()
    coordinator = run_coordinator(site.deployment, site.directory, options, site.set_limits)
    if options.trace:
        print(trace_migration(site, coordinator, options.trace), flush=True)
    coordinator.stop_agents()
    site.check_daemons()


def main() -> None:
    options = parse_arguments()
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--kill-child",
                              "--mount-proc", sys.executable, "-m", "bench.site", *sys.argv[1:]])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # Process 1 would ignore it.
    profile = PROFILES[options.profile]
    profile = dataclasses.replace(profile, link_mbit=options.link_mbit or profile.link_mbit)
    tiers = [policy.tier for name, policy in POLICIES.items()
             if name in ("mirror", options.source, options.target)]
    site = Site(Path("/mnt"), tiers, profile)
    print(f"{options.profile}, {options.source} -> {options.target}: {profile.description}; "
          "{} client, {} metadata and {} storage cores".format(*map(len, divide_cores(site.cores))),
          flush=True)
    run_script([f"mount -t tmpfs -o size=90% tmpfs {site.directory}"])
    select_program(options.exnode or BIN_DIRECTORY / "exnode", site.directory / "bin")
    site.create_network()
    try:
        site.start_cluster(options.depots_per_host, options.depot_option)
        measure_site(site, options)
    finally:
        if options.log_directory:
            options.log_directory.mkdir(parents=True, exist_ok=True)
            for path in site.directory.glob("*.log"):
                shutil.copy(path, options.log_directory)


if __name__ == "__main__":
    main()
