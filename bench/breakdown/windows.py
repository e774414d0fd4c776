"""Alternates running and paused windows of one migration, and compares the jobs' latencies."""

import argparse
import itertools
import random
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from bench.breakdown.phases import SWAPPED_BYTES, Phase
from bench.jobs import Call
from bench.report import format_table
from bench.site.ratios import Window, compare_windows, group_calls
from harness.cluster import Json, run_exnode, run_exnode_json

START_SECONDS = 1.5  # For the queues to fill.
DRAIN_SECONDS = 3.5  # Old copies have a grace period of 2 s, and a depot renews every second.


def shuffle_repeatedly(values: list[float]) -> Iterator[float]:
    while True:
        yield from random.sample(values, len(values))


def record_cycles(directory: Path, options: argparse.Namespace, host_count: int) -> Json:
    """Migrate `directory`; return each cycle's limit and windows, except those of the job's end."""
    def record_window(phase: str, seconds: float, *command: object) -> None:
        start_time = time.time()
        if command:
            run_exnode("job", *command, "--mount", directory, check=False)  # It may have ended.
        time.sleep(seconds)
        windows.append([phase, start_time, time.time()])

    def is_paused() -> bool:
        jobs = run_exnode_json("job", "list", "--mount", directory)["jobs"]
        return any(job["id"] == job_id and job["state"] == "paused" for job in jobs)

    [job_id], = run_exnode_json("migrate", directory, "--policy", "capacity", "--recursive",
                                "--bandwidth-limit", "1MB/s").values()
    run_exnode("job", "pause", job_id, "--mount", directory)
    cycles: list[Json] = []
    for limit in shuffle_repeatedly(options.window_rates):
        windows: list[list[object]] = []
        run_exnode("job", "limit", job_id, round(limit * 1e6 * host_count), "--mount", directory)
        record_window("before", options.window_seconds / 2)
        record_window("starting", START_SECONDS, "resume", job_id)
        record_window("running", options.window_seconds)
        record_window("draining", DRAIN_SECONDS, "pause", job_id)
        if not is_paused():
            break
        record_window("after", options.window_seconds / 2)
        cycles.append({"limit": limit, "windows": windows})
    run_exnode("job", "watch", job_id, "--mount", directory)
    return {"cycles": cycles}


def compute_rate(phase: Phase, start_time: float, end_time: float) -> float:
    """Return the committed bytes a second between two wall-clock times."""
    return sum(host.get_increase(SWAPPED_BYTES, end_time - phase.start_time,
                                 start_time - phase.start_time)
               for host in phase.select_hosts()) / (end_time - start_time)


def format_curve(phases: list[Phase], calls: list[tuple[str, float, float]]) -> str:
    """Pool the cycles of `phases` by their limit. Ratios have a 90% interval."""
    windows: dict[float, list[Window]] = defaultdict(list)
    rates: dict[float, list[float]] = defaultdict(list)
    indexes = itertools.count()
    for phase in phases:
        for cycle in (cycle for host in phase.hosts for cycle in host.record.get("cycles", [])):
            index = next(indexes)
            windows[cycle["limit"]] += [Window(index, *fields) for fields in cycle["windows"]]
            rates[cycle["limit"]] += [compute_rate(phase, *times)
                                      for name, *times in cycle["windows"] if name == "running"]
    rows = []
    for limit in sorted(windows, key=lambda limit: limit or float("inf")):
        result = compare_windows(group_calls((Call(*call, 0) for call in calls), windows[limit]))
        rate = sum(rates[limit]) / len(rates[limit])
        rows += [[f"{limit:g}" if limit else "None", str(result["cycle_count"]),
                  f"{rate / 1e9:.2f}; {rate / len(phases[0].select_hosts()) / 1e6:.0f}",
                  f"{name} ({row['sample_count']:,})",
                  f"{row['paused_p50_ms']:.1f} → {row['running_p50_ms']:.1f}",
                  f"{row['paused_ms']:.1f} → {row['running_ms']:.1f}",
                  "{:.2f} [{:.2f}-{:.2f}]".format(row["ratio"], *row["interval"]),
                  f"{row['control']:.2f}"] for name, row in result["classes"].items()]
    return format_table(["Limit for each host, MB/s", "Cycles", "Committed GB/s; MB/s a host",
                         "Class (calls)", "p50, ms", "p99, ms", "Ratio", "Control"], rows)
