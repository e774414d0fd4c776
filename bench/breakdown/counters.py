"""One host's counters, from the kernel and from its daemons' metrics. Times are in seconds."""

import contextlib
import os
import re
from collections import defaultdict
from pathlib import Path

from bench import host_load
from harness.cluster import Json, fetch_metrics

TICK_SECONDS = 1 / os.sysconf("SC_CLK_TCK")
CORE_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
KERNEL_THREAD_FLAG = 0x200000
SECTOR_SIZE = 512
PACE_METRIC = "exnode_meta_migrator_limit_bytes_per_second"
# Depots' metrics are too long to parse in every sample.
SAMPLED_METRICS = {"migrator": r"exnode_(?:migrator|link)_\w+(?<!_bucket)", "meta": PACE_METRIC}

Counters = dict[str, float]


def sum_metrics(configs: list[Json], name_pattern: str = r"exnode_\w+") -> Counters:
    """Sum the samples of the daemons with `configs`, by name and labels."""
    totals: Counters = defaultdict(float)
    for config in configs:
        metrics = fetch_metrics(config["metrics_address"], timeout=60)
        for sample, value in re.findall(rf"^({name_pattern}(?:{{.*}})?) (\S+)$", metrics, re.M):
            totals[sample] += float(value)
    return totals


def read_core_states() -> Counters:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {f"core:{state}": int(count) * TICK_SECONDS for state, count in zip(CORE_STATES, ticks)}


def read_disk_counters(device: str) -> Counters:
    fields = [int(field) for field in Path("/sys/class/block", device, "stat").read_text().split()]
    return {"disk_read": fields[2] * SECTOR_SIZE, "disk_written": fields[6] * SECTOR_SIZE,
            "disk_busy": fields[9] / 1000}


class HostCounters:
    """`configs` has the host's daemons by role."""

    def __init__(self, configs: dict[str, list[Json]], interface: str, device: str) -> None:
        self.configs = configs
        self.interface = interface
        self.device = device
        self.process_seconds: Counters = defaultdict(float)  # Includes processes that have exited.
        self.last_ticks: dict[tuple[str, str], int] = {}
        self.worker_paths: list[Path] = []

    def add_process_times(self, directory: Path) -> None:
        name, _, text = (directory / "stat").read_text().partition("(")[2].rpartition(")")
        fields = text.split()
        if int(fields[6]) & KERNEL_THREAD_FLAG:
            name = "kernel threads"
        elif name == "exnode":
            name = " ".join([name, *(directory / "cmdline").read_text().split("\0")[1:2]])
            if name == "exnode migrator" and not self.worker_paths:
                self.worker_paths = [path.with_name("schedstat")
                                     for path in directory.glob("task/*/comm")
                                     if path.read_text() == "worker\n"]
        for mode, ticks in ("user", int(fields[11])), ("system", int(fields[12])):
            if increase := max(ticks - self.last_ticks.get((directory.name, mode), 0), 0):
                self.process_seconds[f"{mode}:{name}"] += increase * TICK_SECONDS
            self.last_ticks[directory.name, mode] = ticks

    def read_sample(self) -> Json:
        sample = {**host_load.read_counters(self.interface, None), **read_core_states(),
                  **read_disk_counters(self.device)}
        for directory in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                self.add_process_times(directory)
        sample["worker_cpu"] = sum(int(path.read_text().split()[0])
                                   for path in self.worker_paths) / 1e9
        sample["worker_count"] = len(self.worker_paths)
        for role, name_pattern in SAMPLED_METRICS.items():
            sample |= sum_metrics(self.configs[role], name_pattern)
        return sample | self.process_seconds

    def read_metrics(self) -> Counters:
        """Return every metric of every daemon, with its role as a prefix."""
        return {f"{role}:{sample}": value for role, configs in self.configs.items()
                for sample, value in sum_metrics(configs).items()}
