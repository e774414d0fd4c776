"""Attributes each slow call on an emulated site to links, disks, run queues and stages.

It uses only the kernel's tracepoints, so it works with any version of `exnode`.
"""

import contextlib
import json
import re
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from bench.jobs import Call, get_time
from bench.site.coordinator import Coordinator
from bench.site.critical_path import KINDS, SCRIPT_FIELDS, TRACEPOINTS, CriticalPaths
from bench.site.emulation import Site, run_script
from bench.site.ratios import find_window, get_quantile, group_calls, list_classes
from harness.cluster import Json

MARGIN_SECONDS = 0.3  # Recorded before and after a window, for the calls that cross its ends.
SUMMARY_ROW_COUNT = 8


@contextlib.contextmanager
def record_events(site: Site, phase: str) -> Iterator[None]:
    command = ["perf", "record", "--quiet", "--no-buildid", "--synth=no", "--clockid=monotonic",
               "--mmap-pages=32M", f"--cpu={','.join(map(str, site.cores))}",
               f"--output={site.directory / phase}.perf"]
    for name, condition in TRACEPOINTS.items():
        command += [f"--event={name}", *([f"--filter={condition}"] if condition else [])]
    # `cat` starts when the recording does, and the end of its input ends both.
    with subprocess.Popen([*command, "cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          bufsize=0) as process:
        assert process.stdin and process.stdout
        process.stdin.write(b"\n")
        if not process.stdout.read(1):
            raise SystemExit(f"{command} failed")
        time.sleep(MARGIN_SECONDS)
        yield
        time.sleep(MARGIN_SECONDS)


def attribute_calls(site: Site, phase: str, calls: list[Call]) -> Iterator[Json]:
    paths = CriticalPaths(site.list_daemons(), {call.thread_id: [] for call in calls})
    with subprocess.Popen(["perf", "script", f"--input={site.directory / phase}.perf", "--ns",
                           "--show-lost-events", f"--fields=trace:{SCRIPT_FIELDS}"],
                          stdout=subprocess.PIPE, text=True, errors="replace") as process:
        assert process.stdout
        for line in process.stdout:
            paths.add_event(line)
    if process.returncode != 0:
        raise SystemExit(f"`perf script` exited with {process.returncode}")
    clock_offset = time.monotonic() - get_time()
    for call in calls:
        start_time = call.scheduled_time + clock_offset
        durations = paths.attribute_call(call.thread_id, start_time, start_time + call.latency)
        yield {"phase": phase, "class": call.class_name, "time": call.scheduled_time,
               "ms": round(call.latency * 1e3, 3),
               "parts": [{"kind": kind, "daemon": daemon, "thread": thread, "ms": round(ms, 3)}
                         for (kind, daemon, thread), ms
                         in sorted(durations.items(), key=lambda item: -item[1])]}


def format_summary(records: list[Json]) -> str:
    totals = {phase: defaultdict[str, float](float) for phase in ("running", "after")}
    counts = {phase: sum(record["phase"] == phase for record in records) for phase in totals}
    for record in records:
        for part in record["parts"]:
            role, thread = part["daemon"].partition("-")[0], re.sub(r"-?\d+$", "", part["thread"])
            for key in part["kind"], f"{part['kind']}: {role}/{thread}":
                totals[record["phase"]][key] += part["ms"] / counts[record["phase"]]
    running, paused = totals.values()
    largest_keys = sorted(set(running) - set(KINDS), key=lambda key: -running[key])
    return "\n".join([
        "Mean ms of the calls above their class's paused p99: {running} running, {after} paused"
        .format(**counts),
        *(f"{key:36} {running[key]:7.2f} {paused[key]:7.2f}"
          for key in [*KINDS, *largest_keys[:SUMMARY_ROW_COUNT]])])


def trace_migration(site: Site, coordinator: Coordinator, output_path: Path) -> str:
    """Write one line of JSON for each slow call, and return a summary."""
    run_script(["mountpoint -q /sys/kernel/tracing || mount -t tracefs none /sys/kernel/tracing"])
    coordinator.record_traced_windows(partial(record_events, site))
    cycle, = group_calls(coordinator.calls, coordinator.windows)
    limits_ms = {name: get_quantile(cycle["after", name], 0.99) for name in list_classes([cycle])}
    slow_calls: dict[str, list[Call]] = {"running": [], "after": []}
    for call in coordinator.calls:
        window = find_window(coordinator.windows, call)
        if (window and window.phase in slow_calls and call.class_name in limits_ms
                and call.latency * 1e3 > limits_ms[call.class_name]):
            slow_calls[window.phase].append(call)
    records = [record for phase, calls in slow_calls.items()
               for record in attribute_calls(site, phase, calls)]
    output_path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return format_summary(records)
