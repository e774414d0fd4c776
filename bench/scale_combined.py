"""600 depots, 2,000 clients and many files at once, with live tiering and one fault after another.

Prints one line of JSON for each step; fails on any wrong answer.
"""

import signal
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext

from bench.checked_load import run_checked_load
from bench.jobs import DEFAULT_RATES
from bench.measurement import get_cpu_seconds
from bench.metadata_load import MetadataLoad
from bench.scale_support import (SITE_DEPOTS, add_files, create_parser, create_top_directories,
                                 get_config_path, print_result, run_temporary_cluster)
from bench.stalls import keep_dead, select_depots
from harness.cluster import Cluster, poll_status, wait_until
from harness.faults import stutter_processes

SHARD_COUNT = 8
FAULTS: dict[str, Callable[[Cluster], AbstractContextManager[None]]] = {
    "client_start": lambda _: nullcontext(),
    "no_fault": lambda _: nullcontext(),
    "slow_depots": lambda cluster: stutter_processes(select_depots(cluster, 0)),
    "dead_depots": lambda cluster: keep_dead(cluster, select_depots(cluster, 1), signal.SIGKILL),
    "slow_leader": lambda cluster: stutter_processes([cluster.find_leader(0)]),
    "dead_leader": lambda cluster: keep_dead(cluster, [cluster.find_leader(0)], signal.SIGKILL),
}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--depots", default=SITE_DEPOTS, help="as for `exnode cluster up`")
    parser.add_argument("--files", type=int, default=200_000, help="each has four allocations")
    parser.add_argument("--clients", type=int, default=2000)
    parser.add_argument("--rate", type=float, default=2500, help="visits a second, of all clients")
    parser.add_argument("--seconds", type=float, default=8, help="of each fault")
    arguments = parser.parse_args()
    with run_temporary_cluster(arguments.directory, "--depots", arguments.depots, "--mounts", 2,
                               "--meta-shards", SHARD_COUNT, "--lease-period", "60s") as cluster:
        create_top_directories(cluster, SHARD_COUNT, "capacity")
        add_files(cluster, arguments.files, "--store-allocations")
        cluster.start()
        wait_until(lambda: all(depot["state"] == "up"
                               for depot in poll_status(cluster.mounts[0])["depots"]),
                   120, "all depots are up", 1)
        with run_checked_load(cluster.mounts, ["capacity", "archive", "mirror"], DEFAULT_RATES, 200,
                              256 << 20) as jobs:
            jobs.workload.set_label("client_start")
            with MetadataLoad(get_config_path(cluster, "mount0"), arguments.clients) as clients:
                print_result("connect", seconds=clients.connect_seconds)
                for name, inject_fault in FAULTS.items():
                    jobs.workload.set_label(name)
                    roles = {role: cluster.list_processes(role=role) for role in ("meta", "depot")}
                    initial_seconds = {role: get_cpu_seconds(rows) for role, rows in roles.items()}
                    with inject_fault(cluster):
                        visits = clients.run_command("visit", rate=arguments.rate,
                                                     seconds=arguments.seconds)
                    cpu_seconds = {role: round(get_cpu_seconds(rows) - initial_seconds[role], 1)
                                   for role, rows in roles.items() if name == "no_fault"}
                    print_result(name, **visits, cpu_seconds=cpu_seconds)
        for name in FAULTS:
            print_result(f"jobs/{name}", **{
                field: round(max(summary[field] for summary in jobs.latencies[name].values()))
                for field in ("p99_ms", "max_ms")})
        report = cluster.run_fsck()
        print_result("verified", migration_count=jobs.migration_count, fsck=report)
        assert report["missing_allocations"] == report["lost_segments"] == 0


if __name__ == "__main__":
    main()
