"""The records of all hosts, grouped by phase. Times are in seconds from the phase's start."""

import bisect
import gzip
import json
import re
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from bench.host_load import get_increase
from bench.site.ratios import get_quantile
from harness.cluster import Json

SWAPPED_BYTES = "exnode_migrator_swapped_bytes_total"
# A migrator has finished at this share of its bytes, as it also codes the jobs' writes meanwhile.
FINISHED_SHARE = 0.999


class HostRecord:
    def __init__(self, record: Json) -> None:
        self.record = record
        self.name: str = record["host"]
        self.role: str = record["role"]
        columns = record["samples"]
        self.samples = [defaultdict(float, zip(columns, row)) for row in zip(*columns.values())]
        for sample in self.samples:
            sample["time"] -= record["start_time"]
        self.seconds: float | None = (record["end_time"] - record["start_time"]
                                      if "end_time" in record else None)

    def get_increase(self, key: str, end_time: float, start_time: float = 0) -> float:
        return get_increase(list(self.samples), key, start_time, end_time)

    def find_last_swap(self, end_time: float) -> float:
        """Return the time of the first sample at which the host's migrator had finished."""
        target = FINISHED_SHARE * self.get_increase(SWAPPED_BYTES, end_time)
        times: list[float] = [min(max(sample["time"], 0), end_time) for sample in self.samples]
        return times[bisect.bisect_left(
            times, target, key=lambda time: self.get_increase(SWAPPED_BYTES, time))]


@dataclass
class Phase:
    name: str
    start_time: float
    hosts: list[HostRecord] = field(default_factory=list)

    @property
    def is_migration(self) -> bool:
        return self.name.endswith("/migrate")

    @property
    def seconds(self) -> float:
        return max(host.seconds for host in self.hosts if host.seconds is not None)

    @property
    def byte_count(self) -> int:
        return sum(host.record.get("bytes", 0) for host in self.hosts)

    def select_hosts(self, role: str = "storage") -> list[HostRecord]:
        return [host for host in self.hosts if host.role == role]

    def list_finish_times(self) -> dict[str, float]:
        """Return the time at which each host that took part finished, the earliest first."""
        times = ({host.name: host.find_last_swap(self.seconds) for host in self.select_hosts()}
                 if self.is_migration else
                 {host.name: host.seconds for host in self.hosts if host.seconds is not None})
        return dict(sorted(times.items(), key=lambda item: item[1]))

    def find_finish_time(self, share: float) -> float:
        return get_quantile(list(self.list_finish_times().values()), share)

    def sum_increases(self, end_time: float, role: str = "storage",
                      start_time: float = 0) -> dict[str, float]:
        totals: dict[str, float] = defaultdict(float)
        for host in self.select_hosts(role):
            for key in host.record["samples"]:
                totals[key] += host.get_increase(key, end_time, start_time)
        return totals

    def sum_buckets(self, prefix: str) -> list[tuple[float, float]]:
        """Return the upper bounds and cumulative counts of the histograms with `prefix`."""
        counts: dict[float, float] = defaultdict(float)
        for host in self.hosts:
            for key, count in host.record["metrics"].items():
                if key.startswith(prefix) and (match := re.search(r'le="(.*?)"', key)):
                    counts[float(match[1])] += count
        return sorted(counts.items())


def estimate_quantile(buckets: list[tuple[float, float]], quantile: float) -> float:
    """Interpolate within a bucket, whose lower bound is half its upper one."""
    rank, previous_count = quantile * buckets[-1][1], 0.0
    for bound, count in buckets:
        if count >= rank:
            return float(bound / 2 ** ((count - rank) / (count - previous_count)))
        previous_count = count
    raise ValueError(f"quantile={quantile} exceeds 1")


def read_records(directory: Path) -> tuple[list[Phase], list[tuple[str, float, float]]]:
    """Return the phases in order, and the class, time and latency of every call of the jobs."""
    phases: dict[float, Phase] = {}
    calls = []
    for path in sorted(directory.rglob("*.jsonl.gz")):
        with gzip.open(path, "rt") as lines:
            for record in map(json.loads, lines):
                if "calls" in record:
                    calls += record["calls"]
                    continue
                phase = Phase(record["phase"], record["start_time"])
                phases.setdefault(phase.start_time, phase).hosts.append(HostRecord(record))
    return [phases[start_time] for start_time in sorted(phases)], calls
