"""600 depot processes on one machine: idle cost, live tiering, and a restart of all at once.

Prints one line of JSON for each step; fails on any wrong answer.
"""

import time

from bench.jobs import Workload
from bench.measurement import get_cpu_seconds
from bench.metadata_load import MetadataLoad
from bench.scale_support import (SITE_DEPOTS, create_parser, get_config_path, get_private_megabytes,
                                 measure_cores, print_result, run_temporary_cluster)
from bench.scenarios import TRANSITIONS
from harness.cluster import Cluster, migrate_paths, run_exnode_json, wait_until


def count_up_depots(cluster: Cluster) -> int:
    status = run_exnode_json("status", "--mount", cluster.mounts[0], check=False)
    return sum(depot["state"] == "up" for depot in status["depots"])


def count_transitions(cluster: Cluster, state: str) -> int:
    return sum(cluster.read_logs(node["name"]).count(f"becomes DEPOT_STATE_{state}")
               for node in cluster.list_processes(role="meta"))


def measure_idle_cost(cluster: Cluster, step: str) -> None:
    cores = measure_cores(cluster.list_processes(), 10)
    print_result(step, cores=cores, total_cores=sum(cores.values()),
                 depot_mb=get_private_megabytes(cluster.list_processes(role="depot")))


def measure_live_tiering(cluster: Cluster, workload: Workload) -> None:
    workload.start_jobs()
    workload.set_label("idle")
    time.sleep(5)
    for source, target in TRANSITIONS:
        workload.set_label(target)
        print_result(f"{source}_to_{target}", **migrate_paths(target, workload.roots[0]))
    longest_stall_ms = {label: max(summary["max_ms"] for summary in classes.values())
                        for label, classes in workload.stop_jobs().items()}
    print_result("live_tiering", verified_bytes=workload.verify_files(),
                 longest_stall_ms=longest_stall_ms, down_depots=count_transitions(cluster, "DOWN"))


def measure_restart(cluster: Cluster, step: str) -> None:
    depots, nodes = cluster.list_processes(role="depot"), cluster.list_processes(role="meta")
    cluster.kill_processes(depots)
    wait_until(lambda: count_up_depots(cluster) == 0, 30, "all depots are down", 0.2)
    start_time, start_cpu_seconds = time.monotonic(), get_cpu_seconds(nodes)
    cluster.start()
    wait_until(lambda: count_up_depots(cluster) == len(depots), 60, "all depots are up", 0.2)
    print_result(step, seconds=time.monotonic() - start_time,
                 meta_cpu_seconds=get_cpu_seconds(nodes) - start_cpu_seconds)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--depots", default=SITE_DEPOTS, help="as for `exnode cluster up`")
    parser.add_argument("--meta-shards", type=int, default=4)
    parser.add_argument("--mebibytes", type=int, default=1024, help="size of the data set")
    parser.add_argument("--clients", type=int, default=2000, help="idle during the second restart")
    arguments = parser.parse_args()
    with run_temporary_cluster(arguments.directory, "--depots", arguments.depots, "--mounts", 2,
                               "--meta-shards", arguments.meta_shards,
                               "--lease-period", "60s") as cluster:
        time.sleep(2)
        measure_idle_cost(cluster, "idle_and_empty")
        with Workload([mount / "data" for mount in cluster.mounts]) as workload:
            workload.write_files(arguments.mebibytes * 2, arguments.mebibytes << 20, True)
            measure_live_tiering(cluster, workload)
            measure_restart(cluster, "restart")
            with MetadataLoad(get_config_path(cluster, "mount0"), arguments.clients):
                measure_restart(cluster, "restart_with_clients")
            print_result("after_restarts", verified_bytes=workload.verify_files(),
                         lost_depots=count_transitions(cluster, "LOST"), fsck=cluster.run_fsck())
        measure_idle_cost(cluster, "idle_with_data")


if __name__ == "__main__":
    main()
