"""Samples the resources of a local cluster's processes, and checks and tabulates their trends.

A `memory` event has `bytes` of anonymous memory, `threads` and `descriptors` for each process.
Its key is "NAME/PID/START_TICKS", since a restarted process can get an earlier PID again.
For a process that reports the size of its buffers, `buffer_bytes` and `other_bytes` divide `bytes`.
"""

import os
import re
import statistics
import threading
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.client import HTTPException
from pathlib import Path

from harness.cluster import Cluster, fetch_metrics, sum_samples
from harness.history.log import Json, Log, Operation, Violation

SAMPLE_INTERVAL_SECONDS = 10
MIN_TREND_SECONDS = 1200
GROWTH_FACTOR = 1.25
GROWTH_BYTES = 16 << 20
PERIOD_COUNT = 6
MEASURES = {"bytes": ("MiB", 1 << 20), "buffer_bytes": ("MiB buffers", 1 << 20),
            "other_bytes": ("MiB other", 1 << 20), "threads": ("threads", 1),
            "descriptors": ("descriptors", 1)}
BUFFER_METRICS = {"mount": ("exnode_client_read_cache_bytes", "exnode_client_dirty_bytes"),
                  "meta": ("exnode_meta_write_buffer_bytes", "exnode_meta_block_cache_bytes")}
METRICS_TIMEOUT = 0.3  # a paused process does not answer

Series = list[tuple[float, int]]  # time, value


@contextmanager
def sample_memory(cluster: Cluster, log: Log) -> Iterator[None]:
    stop = threading.Event()

    def record_samples() -> None:
        while not stop.wait(SAMPLE_INTERVAL_SECONDS):
            sample: Json = {measure: {} for measure in MEASURES}
            for process in cluster.list_processes(running=True):
                path = Path(f"/proc/{process['pid']}")
                with suppress(OSError, HTTPException):
                    start_ticks = (path / "stat").read_text().rpartition(")")[2].split()[19]
                    key = f"{process['name']}/{process['pid']}/{start_ticks}"
                    status = dict(re.findall(r"(\w+):\s+(\d+)", (path / "status").read_text()))
                    if "RssAnon" in status:  # absent from a zombie
                        sample["bytes"][key] = int(status["RssAnon"]) << 10
                        sample["threads"][key] = int(status["Threads"])
                        sample["descriptors"][key] = len(os.listdir(path / "fd"))
                        if names := BUFFER_METRICS.get(process["role"]):
                            metrics = fetch_metrics(process["metrics_address"], METRICS_TIMEOUT)
                            size = int(sum(sum_samples(metrics, name) for name in names))
                            sample["buffer_bytes"][key] = size
                            sample["other_bytes"][key] = sample["bytes"][key] - size
            log.record_event("memory", **sample)

    thread = threading.Thread(target=record_samples)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def collect_series(samples: list[Operation], measure: str) -> dict[str, Series]:
    series: dict[str, Series] = defaultdict(list)
    for sample in samples:
        for process, value in sample.values.get(measure, {}).items():
            series[process].append((sample.start, value))
    return series


def check_memory(samples: list[Operation]) -> Iterator[Violation]:
    """Compare the median of the second and the last quarter of each long-lived process."""
    for process, series in collect_series(samples, "bytes").items():
        if series[-1][0] - series[0][0] >= MIN_TREND_SECONDS:
            sizes, quarter = [size for _, size in series], max(1, len(series) // 4)
            before = statistics.median_low(sizes[quarter:2 * quarter])
            after = statistics.median_low(sizes[-quarter:])
            if after > before * GROWTH_FACTOR + GROWTH_BYTES:
                yield Violation("process", f"{process} grew from {before} to {after} bytes")


def format_memory_table(samples: list[Operation]) -> list[str]:
    """Return a row for each measure and role, where each tier's depots are a role."""
    rows = []
    for measure, (unit, divisor) in MEASURES.items():
        roles: dict[str, list[Series]] = defaultdict(list)
        for process, series in collect_series(samples, measure).items():
            roles[process.rstrip("-/0123456789")].append(series)
        for role, all_series in sorted(roles.items()):
            times, values = zip(*max(all_series, key=len))
            if (count := len(values)) < PERIOD_COUNT:
                continue
            medians = [statistics.median_low(
                values[index * count // PERIOD_COUNT:(index + 1) * count // PERIOD_COUNT])
                for index in range(PERIOD_COUNT)]
            slope = statistics.linear_regression(times[count // 2:], values[count // 2:]).slope
            peak = max(value for series in all_series for _, value in series)
            rows.append(f"  {role:9}{unit:12}{(times[-1] - times[0]) / 60:4.0f} min"
                        + "".join(f"{median // divisor:6}" for median in medians)
                        + f"{slope * 3600 / divisor:+8.0f}/h  peak {peak // divisor}")
    title = (f"Longest-lived process of each role: lifetime, medians of {PERIOD_COUNT} equal "
             "periods, slope of the second half; peak of any process of the role")
    return [title, *rows] if rows else []
