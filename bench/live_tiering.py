"""The live-tiering benchmark. Prints one JSON result; fails on any wrong answer.

It uses only the documented command line, so EXNODE_BIN_DIR may hold any version of `exnode`
beside this version's `workload`.
"""

import argparse
import json
import os
import re
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from bench.jobs import DEFAULT_RATES, Workload
from harness.cluster import Cluster, Json, migrate_paths, wait_until

TRANSITIONS = [("mirror", "capacity"), ("capacity", "archive"), ("archive", "mirror")]


def get_cpu_seconds(processes: list[Json]) -> float:
    fields = [Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
              for process in processes]
    return sum(int(row[11]) + int(row[12]) for row in fields) / os.sysconf("SC_CLK_TCK")


def get_memory_by_role(cluster: Cluster, field: str) -> dict[str, float]:
    """Return each role's largest value of a /proc/PID/status field, in MB."""
    memory: dict[str, float] = defaultdict(float)
    for process in cluster.list_processes():
        text = Path(f"/proc/{process['pid']}/status").read_text()
        kibibytes = int(re.findall(rf"{field}:\s+(\d+)", text)[0])
        memory[process["role"]] = max(memory[process["role"]], round(kibibytes * 1024 / 1e6, 1))
    return memory


def evict_depot_files(cluster: Cluster) -> None:
    """Drop the depots' files from the page cache, so that migration reads from the disk."""
    for depot in cluster.list_processes(role="depot"):
        for directory, _, names in os.walk(depot["data_dir"]):
            for name in names:
                try:
                    with open(Path(directory, name), "rb") as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                except FileNotFoundError:
                    pass  # Released meanwhile.


def wait_for_reclamation(cluster: Cluster) -> None:
    """Let the replaced segments go, so that one measurement does not pay for the one before."""
    time.sleep(2)
    wait_until(lambda: not cluster.run_fsck()["orphan_allocations"], 60, "no orphan is left")


def summarize_rates(totals: dict[str, float]) -> Json:
    return {"files": int(totals["files"]), "bytes": int(totals["bytes"]),
            "seconds": round(totals["seconds"], 3),
            "mb_per_s": round(totals["bytes"] / totals["seconds"] / 1e6, 1),
            "files_per_s": round(totals["files"] / totals["seconds"]),
            "cpu_s_per_gb": round(totals["cpu_seconds"] / totals["bytes"] * 1e9, 2)}


def run_cycles(cluster: Cluster, root: Path, cycle_count: int,
               set_label: Callable[[str], None] = lambda label: None,
               idle_seconds: float = 0) -> Json:
    """Migrate `root` from a cold cache through all TRANSITIONS; return the rates of each."""
    processes = cluster.list_processes()
    totals: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for source, target in TRANSITIONS * cycle_count:
        set_label("preparation")
        wait_for_reclamation(cluster)
        evict_depot_files(cluster)
        set_label(f"idle_{source}")
        time.sleep(idle_seconds)
        name = f"{source}_to_{target}"
        set_label(name)
        start_cpu_seconds = get_cpu_seconds(processes)
        result = migrate_paths(target, root, timeout=3600)
        result["cpu_seconds"] = get_cpu_seconds(processes) - start_cpu_seconds
        for key in ["files", "bytes", "seconds", "cpu_seconds"]:
            totals[name][key] += result[key]
    return {name: summarize_rates(total) for name, total in totals.items()}


def measure_without_jobs(cluster: Cluster, file_count: int, total_bytes: int) -> Json:
    with Workload([mount / "data" for mount in cluster.mounts]) as workload:
        workload.write_files(file_count, total_bytes)
        result = run_cycles(cluster, workload.roots[0], 1)
        result["verified_bytes"] = workload.verify_files()
    return result


def measure_large_files(cluster: Cluster, arguments: argparse.Namespace) -> Json:
    return measure_without_jobs(cluster, 8, arguments.mebibytes << 20)


def measure_small_files(cluster: Cluster, arguments: argparse.Namespace) -> Json:
    return measure_without_jobs(cluster, arguments.small_files, arguments.small_files << 14)


def compare_latencies(latencies: Json, source: str, target: str) -> Json:
    """Compare each class with the same load, idle, on the slower of the two tiers."""
    classes = {}
    for name, summary in latencies[f"{source}_to_{target}"].items():
        idle_p99_ms = max(latencies[f"idle_{tier}"][name]["p99_ms"] for tier in (source, target))
        classes[name] = {**summary, "idle_p99_ms": idle_p99_ms,
                         "p99_ratio": round(summary["p99_ms"] / idle_p99_ms, 2)}
    return {"worst_p99_ratio": max(summary["p99_ratio"] for summary in classes.values()),
            "longest_stall_ms": max(summary["max_ms"] for summary in classes.values()),
            "jobs": classes}


def measure_live_tiering(cluster: Cluster, arguments: argparse.Namespace) -> Json:
    rates = {name: rate * arguments.load for name, rate in DEFAULT_RATES.items()}
    with Workload([mount / "data" for mount in cluster.mounts]) as workload:
        workload.write_files(arguments.mebibytes * 2, arguments.mebibytes << 20, True)
        root = workload.roots[0]
        without_jobs = run_cycles(cluster, root, 1)
        workload.start_jobs(rates)
        result = run_cycles(cluster, root, arguments.cycles, workload.set_label,
                            arguments.idle_seconds)
        latencies = workload.stop_jobs()
        verified_bytes = workload.verify_files()
    for source, target in TRANSITIONS:
        name = f"{source}_to_{target}"
        result[name].update(compare_latencies(latencies, source, target),
                            mb_per_s_without_jobs=without_jobs[name]["mb_per_s"])
    return {**result, "operations_per_s": rates, "verified_bytes": verified_bytes}


SCENARIOS = {"large": measure_large_files, "small": measure_small_files,
             "live": measure_live_tiering}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--scenario", action="append", choices=SCENARIOS, help="repeatable")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"),
                        help="where the clusters store their data; /dev/shm for tmpfs")
    parser.add_argument("--throttle", action="store_true", help="throttle the tiers")
    parser.add_argument("--mebibytes", type=int, default=4096, help="size of `large` and `live`")
    parser.add_argument("--small-files", type=int, default=100000, help="16 KiB files in `small`")
    parser.add_argument("--cycles", type=int, default=2, help="passes through the three policies")
    parser.add_argument("--idle-seconds", type=float, default=5, help="before each live migration")
    parser.add_argument("--load", type=float, default=1, help="multiplies the jobs' rates")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    result: Json = {"core_count": len(os.sched_getaffinity(0)), "throttled": arguments.throttle,
                    "directory": str(arguments.directory)}
    options = ["--mounts", "2", "--lease-period", "5s"]
    if not arguments.throttle:
        options.append("--no-throttle")
    for name in arguments.scenario or SCENARIOS:
        print(f"Running scenario '{name}'", file=sys.stderr)
        with tempfile.TemporaryDirectory(prefix="exnode-bench-", dir=arguments.directory) as path:
            with Cluster(Path(path), *options) as cluster:
                result["idle_private_memory_mb"] = get_memory_by_role(cluster, "RssAnon")
                result[name] = SCENARIOS[name](cluster, arguments)
                result[name]["peak_memory_mb"] = get_memory_by_role(cluster, "VmHWM")
    print(json.dumps(result))


if __name__ == "__main__":
    main()
