"""2,000 metadata clients with Zipf traffic: idle cost, latency, abuse, failover and reconnection.

Prints one line of JSON for each step; fails on any wrong answer.
"""

import argparse
import os
import signal
import time

from bench.measurement import get_cpu_seconds
from bench.metadata_load import MetadataLoad
from bench.scale_support import (add_files, create_parser, create_top_directories, get_config_path,
                                 get_private_megabytes, measure_cores, print_result,
                                 run_temporary_cluster)
from harness.cluster import Cluster, wait_until


def measure_rates(cluster: Cluster, load: MetadataLoad, arguments: argparse.Namespace) -> None:
    nodes = cluster.list_processes(role="meta")
    print_result("idle", cores=measure_cores(nodes, 4), node_mb=get_private_megabytes(nodes))
    for multiple in (1, 4, 16):
        start_cpu_seconds = get_cpu_seconds(nodes)
        result = load.run_command("visit", rate=arguments.rate * multiple,
                                  seconds=arguments.seconds)
        print_result("zipf", **result, cpu_seconds=get_cpu_seconds(nodes) - start_cpu_seconds,
                     node_mb=get_private_megabytes(nodes))


def measure_abuse(cluster: Cluster, load: MetadataLoad, arguments: argparse.Namespace) -> None:
    with MetadataLoad(get_config_path(cluster, "mount0"), 1) as abuser:
        for is_listing in (True, False):
            print_result("no_abuse", **load.run_command("visit", rate=arguments.rate,
                                                        seconds=arguments.seconds))
            abuser.start_command("abuse", is_listing=is_listing, seconds=arguments.seconds)
            result = load.run_command("visit", rate=arguments.rate, seconds=arguments.seconds)
            print_result("listing_abuse" if is_listing else "command_abuse", **result,
                         abuser=abuser.read_result())


def are_leaders_balanced(cluster: Cluster) -> bool:
    counts = [len(node["leader_of"]) for node in cluster.list_processes(role="meta")]
    return max(counts) - min(counts) <= 1


def measure_failures(cluster: Cluster, load: MetadataLoad, arguments: argparse.Namespace) -> None:
    """The longest latency of each step is its stall."""
    def run_step(step: str, kills_all_nodes: bool = False) -> None:
        nodes = cluster.list_processes(role="meta") if kills_all_nodes else [cluster.find_leader(0)]
        load.start_command("visit", rate=arguments.rate, seconds=4)
        time.sleep(1)
        cluster.kill_processes(nodes)
        if kills_all_nodes:
            cluster.start_processes(nodes)
        print_result(step, **load.read_result())
        if not kills_all_nodes:
            cluster.start_processes(nodes)
        wait_until(lambda: are_leaders_balanced(cluster), 120, "leaders are balanced", 0.5)
        time.sleep(1.5)  # The last transfer's wait for a dead mount ends.

    for _ in range(arguments.repeats):
        run_step("leader_killed")
    with MetadataLoad(get_config_path(cluster, "mount0"), 1) as paused:
        os.kill(paused.processes[0].pid, signal.SIGSTOP)
        for _ in range(arguments.repeats):
            run_step("leader_killed_with_dead_mount")
        os.kill(paused.processes[0].pid, signal.SIGCONT)
    run_step("all_nodes_restarted", kills_all_nodes=True)


STEPS = {"rates": measure_rates, "abuse": measure_abuse, "failures": measure_failures}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--step", action="append", choices=STEPS, help="repeatable")
    parser.add_argument("--clients", type=int, default=2000)
    parser.add_argument("--shards", type=int, default=8)
    parser.add_argument("--files", type=int, default=1000000)
    parser.add_argument("--rate", type=float, default=2500, help="visits a second; 2 calls each")
    parser.add_argument("--seconds", type=float, default=5, help="of each measurement")
    parser.add_argument("--repeats", type=int, default=3, help="of each leader failure")
    arguments = parser.parse_args()
    # The files' bytes do not exist, so the depots stay down; the long period prevents repairs.
    with run_temporary_cluster(arguments.directory, "--meta-shards", arguments.shards,
                               "--lease-period", "2h", "--migrators", 0) as cluster:
        create_top_directories(cluster, arguments.shards, "capacity")
        add_files(cluster, arguments.files)
        cluster.start_processes(cluster.list_processes(role="meta"))
        with MetadataLoad(get_config_path(cluster, "mount0"), arguments.clients) as load:
            print_result("connect", seconds=load.connect_seconds, file_count=load.file_count)
            for name in arguments.step or STEPS:
                STEPS[name](cluster, load, arguments)


if __name__ == "__main__":
    main()
