"""Runs bench.site.measure on a site that is emulated on this machine. Needs root.

EXNODE_BIN_DIR may hold any version of `exnode` beside this version's `workload`.
"""

import argparse
import os
import shutil
import subprocess
import sys
from pathlib import Path

from bench.site import measure
from bench.site.emulation import Profile, Site, run_script

PROFILES = {
    "links": Profile("every link at 400 Mbit/s", 300, 12288, link_mbit=400),
    "iops": Profile("destination volumes with quotas of 200 IOPS and 150 MiB/s", 1258, 20480,
                    slow_disk=f"quota 200 {150 << 20}"),
    "seeks": Profile("destination disks with seeks of 5 ms, and 150 MiB/s", 1059, 20480,
                     slow_disk=f"seek 200 {150 << 20}"),
    "throttled": Profile("the throttled tiers of a local cluster", 2000, 20480, depot_keys={
        tier: [f'bandwidth_limit = "{rate}MB/s"', f'added_latency = "{latency}ms"']
        for tier, rate, latency in [("ssd", 2000, 0), ("capacity", 250, 4), ("archive", 120, 10)]}),
    "uncapped": Profile("only the hosts' cores are scarce", 0, 20480),
}


def run_clients(site: Site, link_mbit: int, options: list[str]) -> None:
    clients = site.select_hosts("client")
    options = [*options, "--site-directory", str(site.directory)]
    if link_mbit:
        options = [*options, "--before", site.format_link_command(link_mbit),
                   "--after", site.format_link_command(0)]
    processes = [subprocess.Popen(host.wrap_command(
        sys.executable, "-m", "bench.site.measure", site.get_mount_point(host) / "run",
        "--rank", rank, "--ranks", len(clients), *options)) for rank, host in enumerate(clients)]
    pids = {process.pid for process in processes}
    while pids:
        pid, status = os.wait()  # As process 1, this also sees a daemon's exit.
        if status != 0:
            raise SystemExit(f"process {pid} ended with wait status {status}")
        pids.discard(pid)


def main() -> None:
    site_parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    site_parser.add_argument("--profile", choices=PROFILES, default="links")
    site_parser.add_argument("--link-mbit", type=int, help="instead of the profile's")
    site_parser.add_argument("--depots-per-host", type=int, default=1)
    site_parser.add_argument("--shared-cores", action="store_true", help="pin no host to a core")
    site_parser.add_argument("--depot-option", action="append", default=[], metavar="'KEY = VALUE'")
    site_parser.add_argument("--log-directory", type=Path, help="receives the daemons' logs")
    parser = argparse.ArgumentParser(description=__doc__, parents=[site_parser])
    measure.add_options(parser)
    arguments = parser.parse_args()
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--kill-child",
                              "--mount-proc", sys.executable, "-m", "bench.site", *sys.argv[1:]])

    profile = PROFILES[arguments.profile]
    tiers = ["ssd", "capacity", *(["archive"] if "archive" in arguments.policies else [])]
    site = Site(Path("/mnt"), tiers, arguments.shared_cores)
    run_script([f"mount -t tmpfs -o size=90% tmpfs {site.directory}"])
    site.create_network()
    print(f"Profile '{arguments.profile}': {profile.description}", flush=True)
    if profile.roofline_mb_per_s and not arguments.link_mbit:
        print(f"Roofline for mirror -> 6+3: {profile.roofline_mb_per_s} MB/s", flush=True)
    try:
        site.start_cluster(arguments.depots_per_host, {
            tier: profile.depot_keys.get(tier, []) + arguments.depot_option for tier in tiers},
            profile.slow_disk)
        run_clients(site, arguments.link_mbit or profile.link_mbit,
                    ["--mebibytes", str(profile.mebibytes), *site_parser.parse_known_args()[1]])
    finally:
        if arguments.log_directory:
            arguments.log_directory.mkdir(parents=True, exist_ok=True)
            for path in site.directory.glob("*.log"):
                shutil.copy(path, arguments.log_directory)


if __name__ == "__main__":
    main()
