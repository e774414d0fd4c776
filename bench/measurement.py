"""Timed migrations on a local cluster, and the comparison of jobs' latencies."""

import os
import re
import time
from collections import defaultdict
from pathlib import Path

from harness.cluster import Cluster, Json, run_exnode_json, wait_until


def get_cpu_seconds(processes: list[Json]) -> float:
    fields = [Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
              for process in processes]
    return sum(int(row[11]) + int(row[12]) for row in fields) / os.sysconf("SC_CLK_TCK")


def get_received_bytes(pid: int, interface_prefix: str) -> int:
    """Sum the matching interfaces in the network namespace of process `pid`."""
    counters = Path(f"/proc/{pid}/net/dev").read_text()
    return sum(map(int, re.findall(rf"^ *{interface_prefix}\d*: *(\d+)", counters, re.M)))


def measure_idle_cores(cluster: Cluster, seconds: float = 1) -> float:
    """Return the cores that heartbeats and renewals use. CPU figures include them."""
    processes = cluster.list_processes(running=True)
    start_cpu_seconds = get_cpu_seconds(processes)
    time.sleep(seconds)
    return round((get_cpu_seconds(processes) - start_cpu_seconds) / seconds, 2)


def get_memory_by_role(cluster: Cluster, field: str) -> dict[str, float]:
    """Return each role's largest value of a /proc/PID/status field, in MB."""
    memory: dict[str, float] = defaultdict(float)
    for process in cluster.list_processes(running=True):
        text = Path(f"/proc/{process['pid']}/status").read_text()
        kibibytes = int(re.findall(rf"{field}:\s+(\d+)", text)[0])
        memory[process["role"]] = max(memory[process["role"]], round(kibibytes * 1024 / 1e6, 1))
    return memory


def evict_depot_files(cluster: Cluster) -> None:
    """Drop the depots' files from the page cache, so that the next reads go to the disk."""
    for depot in cluster.list_processes(role="depot"):
        for directory, _, names in os.walk(depot["data_dir"]):
            for name in names:
                try:
                    with open(Path(directory, name), "rb") as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                except FileNotFoundError:
                    pass  # Released meanwhile.


def prepare_measurement(cluster: Cluster) -> None:
    """Let replaced segments go, so that no measurement pays for the one before; empty the cache."""
    time.sleep(2)
    wait_until(lambda: not cluster.run_fsck()["orphan_allocations"], 300, "no orphan is left")
    evict_depot_files(cluster)


def time_migration(cluster: Cluster, path: Path, policy: str, *options: object) -> Json:
    """Migrate `path` and return the totals; `options` go to `exnode migrate`."""
    processes = cluster.list_processes(running=True)
    start_cpu_seconds = get_cpu_seconds(processes)
    result = run_exnode_json("migrate", path, "--policy", policy, "--recursive", "--wait", *options,
                             timeout=3600)
    return {**result, "cpu_seconds": get_cpu_seconds(processes) - start_cpu_seconds}


def summarize_rates(*migrations: Json) -> Json:
    file_count, byte_count, seconds, cpu_seconds = (
        sum(migration[key] for migration in migrations)
        for key in ["files", "bytes", "seconds", "cpu_seconds"])
    return {"files": file_count, "bytes": byte_count, "seconds": round(seconds, 3),
            "mb_per_s": round(byte_count / seconds / 1e6, 1),
            "files_per_s": round(file_count / seconds),
            "cpu_s_per_gb": round(cpu_seconds / byte_count * 1e9, 2)}


def compare_latencies(loaded: Json, *idle_references: Json) -> Json:
    """Compare each class with the same load without migration, on the slowest of the references."""
    classes = {}
    for name, summary in loaded.items():
        idle_p99_ms = max(reference[name]["p99_ms"] for reference in idle_references)
        classes[name] = {**summary, "idle_p99_ms": idle_p99_ms,
                         "p99_ratio": round(summary["p99_ms"] / idle_p99_ms, 2)}
    return {"worst_p99_ratio": max(summary["p99_ratio"] for summary in classes.values()),
            "longest_stall_ms": max(summary["max_ms"] for summary in classes.values()),
            "idle_longest_stall_ms": max(summary["max_ms"] for reference in idle_references
                                         for summary in reference.values()),
            "jobs": classes}
