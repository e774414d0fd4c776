"""The steps of a measurement. Every migration moves a new data set, which is then verified."""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from pathlib import Path

from bench.jobs import Call, get_time
from bench.site.connections import Connection, call_agents
from bench.site.options import POLICIES
from bench.site.pool import write_calls
from bench.site.ratios import (Window, compare_uninterrupted, compare_windows,
                               compute_committed_rate, group_calls)
from harness.cluster import BIN_DIRECTORY, Json, run_exnode, run_exnode_json

# Calls a second at --load 1. The rates are equal, as the rarest class sets the length of a run.
CLASS_RATE = 200.0
JOB_RATES = dict.fromkeys(["read", "rewrite", "append", "create", "stat"], CLASS_RATE)
STREAM_RATES = {"scan": 1.0, "checkpoint": 0.5}  # 8 MiB each.
START_SECONDS = 1  # For the queues to fill.
DRAIN_SECONDS = 3  # Old copies have a grace period of 2 s, and a depot renews every second.
DRAIN_TIMEOUT_SECONDS = 120
DRAINED_BYTES = 32 << 20  # The jobs' own writes release less than this in one poll.
GUARD_SECONDS = 0.1  # Separates a window's calls from the reading of the counters.
UNINTERRUPTED_SECONDS = 30

Counters = dict[str, float]


class Migration:
    """A context manager. One `exnode job watch` runs throughout, so it affects all windows."""

    def __init__(self, directory: Path, options: argparse.Namespace) -> None:
        limit = ["--bandwidth-limit", options.bandwidth_limit] if options.bandwidth_limit else []
        self.start_time = get_time()
        [job_id], = run_exnode_json("migrate", directory, "--policy", options.target,
                                    "--recursive", *limit).values()
        self.arguments = [str(job_id), "--mount", str(directory), "--json"]
        self.watcher = subprocess.Popen([BIN_DIRECTORY / "exnode", "job", "watch", *self.arguments],
                                        stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.totals: Json = {}  # Empty until the job has ended.

    def __enter__(self) -> "Migration":
        return self

    def __exit__(self, *exception: object) -> None:
        self.watcher.kill()
        self.watcher.wait()

    def wait_for_end(self, timeout: float | None) -> None:
        with contextlib.suppress(subprocess.TimeoutExpired):
            if not self.totals:
                output, errors = self.watcher.communicate(timeout=timeout)
                if self.watcher.returncode != 0:
                    raise RuntimeError(f"the migration failed: {errors}")
                seconds = get_time() - self.start_time
                byte_count = json.loads(output)["jobs"][0]["bytes"]
                self.totals = {"bytes": byte_count, "seconds": seconds,
                               "mb_per_s": byte_count / seconds / 1e6}

    def control_job(self, command: str) -> None:
        """Run `exnode job COMMAND`, which may fail only because the job has just ended."""
        result = run_exnode("job", command, *self.arguments, check=False)
        if result.returncode != 0:
            self.wait_for_end(5)
            if not self.totals:
                raise RuntimeError(f"`exnode job {command}` failed: {result.stderr}")


class Coordinator:
    """`set_limits` turns emulated links and disks on and off; they are off for the preparations."""

    def __init__(self, hosts: list[Connection], clients: list[Connection], mount_point: Path,
                 options: argparse.Namespace, set_limits: Callable[[bool], None]) -> None:
        self.hosts = hosts
        self.clients = clients
        self.mount_point = mount_point
        self.options = options
        self.set_limits = set_limits
        self.verified_bytes = 0
        self.clear_records()

    def clear_records(self) -> None:
        self.calls: list[Call] = []
        self.windows: list[Window] = []
        self.cycle_count = 0
        # The counters' increases.
        self.running: Counters = defaultdict(float)
        self.paused: Counters = defaultdict(float)
        self.cycles: Counters = defaultdict(float)  # In all phases.

    def read_counters(self) -> Counters:
        totals = defaultdict(float, seconds=get_time())
        for counters in call_agents(self.hosts, "read_counters"):
            for key, value in counters.items():
                totals[key] += value
        return totals

    def wait_until_settled(self) -> None:
        """Wait until depots neither delete old copies nor compact."""
        deadline = get_time() + DRAIN_TIMEOUT_SECONDS
        time.sleep(DRAIN_SECONDS)
        counters = self.read_counters()
        while get_time() < deadline:
            time.sleep(0.5)
            previous, counters = counters, self.read_counters()
            if max(previous["used_bytes"] - counters["used_bytes"],
                   counters["appended_bytes"] - previous["appended_bytes"]) < DRAINED_BYTES:
                return
        raise TimeoutError(f"depots still delete or copy after timeout={DRAIN_TIMEOUT_SECONDS}s")

    @contextlib.contextmanager
    def create_data_set(self, mebibytes: float, has_jobs: bool) -> Iterator[Path]:
        directory = Path(tempfile.mkdtemp(prefix="bench-", dir=self.mount_point))
        print_progress(f"writing {mebibytes:.0f} MiB")
        call_agents(self.clients, "write_files", directory.name,
                    max(round(mebibytes / len(self.clients)), 1))
        if self.options.source != "mirror":
            run_exnode("migrate", directory, "--policy", self.options.source, "--recursive",
                       "--wait", timeout=3600)
        self.wait_until_settled()
        self.set_limits(True)
        if has_jobs:
            rates = JOB_RATES | (STREAM_RATES if self.options.streams else {})
            call_agents(self.clients, "start_jobs", {
                name: rate * self.options.load / len(self.clients) for name, rate in rates.items()})
            time.sleep(self.options.warm_up_seconds)
        print_progress("migrating")
        yield directory
        if has_jobs:
            for client, rows in zip(self.clients, call_agents(self.clients, "collect_calls")):
                offset = client.measure_clock_offset()
                self.calls += [Call(name, host_time - offset, latency, thread_id)
                               for name, host_time, latency, thread_id in rows]
        self.set_limits(False)
        print_progress("verifying")
        self.verified_bytes += sum(call_agents(self.clients, "verify_files"))
        print_progress("deleting")
        call_agents(self.clients, "remove_files")
        directory.rmdir()

    @contextlib.contextmanager
    def record_window(self, phase: str) -> Iterator[None]:
        start_time = get_time()
        yield
        self.windows.append(Window(self.cycle_count, phase, start_time, get_time()))

    @contextlib.contextmanager
    def record_counters(self, increases: Counters) -> Iterator[None]:
        initial = self.read_counters()
        yield
        final = self.read_counters()
        for key, value in final.items():
            increases[key] += value - initial[key]
        increases["freed_bytes"] += max(initial["used_bytes"] - final["used_bytes"], 0)

    def record_paused_window(self, phase: str) -> None:
        with self.record_counters(self.paused):
            time.sleep(GUARD_SECONDS)
            with self.record_window(phase):
                time.sleep(self.options.window_seconds / 2)
            time.sleep(GUARD_SECONDS)

    def record_running_window(self, migration: Migration) -> None:
        """Also record the time since the last window as `starting`, and the rest as `draining`."""
        migration.wait_for_end(START_SECONDS)
        with self.record_counters(self.running):
            migration.wait_for_end(GUARD_SECONDS)
            self.extend_windows("starting")
            migration.wait_for_end(self.options.window_seconds)
            self.extend_windows("running")
            migration.wait_for_end(GUARD_SECONDS)
        migration.control_job("pause")
        self.wait_until_settled()
        self.extend_windows("draining")
        migration.wait_for_end(GUARD_SECONDS)

    def extend_windows(self, phase: str) -> None:
        self.windows.append(Window(self.cycle_count, phase, self.windows[-1].end_time, get_time()))

    def get_running_seconds(self) -> float:
        return sum(window.end_time - window.start_time for window in self.windows
                   if window.phase == "running")

    def needs_cycle(self) -> bool:
        """Allow for three standard deviations of the Poisson count. The control needs pairs."""
        expected_count = self.get_running_seconds() * CLASS_RATE * self.options.load
        return bool(expected_count < self.options.samples + 3 * self.options.samples ** 0.5
                    or self.cycle_count % 2)

    def record_cycles(self, directory: Path) -> None:
        """Alternate windows until the migration ends or the samples suffice."""
        initial_seconds = self.get_running_seconds()
        self.record_paused_window("before")
        with Migration(directory, self.options) as migration:
            while True:
                self.record_running_window(migration)
                self.record_paused_window("after")
                self.cycle_count += 1
                if migration.totals or not self.needs_cycle():
                    break
                self.record_paused_window("before")
                migration.control_job("resume")
            migration.control_job("cancel")
        if migration.totals and self.get_running_seconds() - initial_seconds < GUARD_SECONDS:
            raise SystemExit(f"--mebibytes={self.options.mebibytes:.0f} migrated before the first "
                             "running window began; raise it")

    def measure_windows(self) -> Json:
        self.clear_records()
        while self.needs_cycle():
            with (self.create_data_set(self.options.mebibytes, has_jobs=True) as directory,
                  self.record_counters(self.cycles)):
                self.record_cycles(directory)
        committed_bytes = self.cycles["swapped_bytes"]
        if self.options.calls_output:
            write_calls(self.options.calls_output, self.calls, self.windows, committed_bytes)
        running, paused = ({key: value / counters["seconds"] for key, value in counters.items()}
                           for counters in (self.running, self.paused))
        source, target = POLICIES[self.options.source], POLICIES[self.options.target]
        # Depots also append at migration priority to code the jobs' own writes.
        key = f"{target.tier}_appended_bytes"
        rate = max((running[key] - paused[key]) / target.expansion, 1)
        return {**compare_windows(group_calls(self.calls, self.windows)),
                "mb_per_s": compute_committed_rate(self.windows, committed_bytes),
                "copied_mb_per_s": rate / 1e6,
                "cpu_s_per_gb": (running["cpu_seconds"] - paused["cpu_seconds"]) / rate * 1e9,
                "abandoned_segment_count": self.cycles["abandoned_count"],
                "paused_core_count": paused["cpu_seconds"],
                "paused_mb_per_s": paused["appended_bytes"] / target.expansion / 1e6,
                "deferred_deletion_share": paused["freed_bytes"] / source.expansion / rate,
                "depot_reads_per_read": min(running["read_count"], paused["read_count"])
                / (JOB_RATES["read"] * self.options.load)}

    def measure_uninterrupted(self, mebibytes: float) -> Json:
        self.clear_records()
        with self.create_data_set(mebibytes, has_jobs=True) as directory:
            self.record_paused_window("before")
            with self.record_window("running"), Migration(directory, self.options) as migration:
                migration.wait_for_end(None)
            self.wait_until_settled()
            self.extend_windows("draining")
            self.record_paused_window("after")
        return {**migration.totals, **compare_uninterrupted(*group_calls(self.calls, self.windows))}

    def measure_alone(self) -> Json:
        """The CPU time includes the deletion of the old copies."""
        self.clear_records()
        with (self.create_data_set(self.options.mebibytes, has_jobs=False) as directory,
              self.record_counters(self.running), Migration(directory, self.options) as migration):
            migration.wait_for_end(None)
            self.wait_until_settled()
        return {**migration.totals,
                "cpu_s_per_gb": self.running["cpu_seconds"] / migration.totals["bytes"] * 1e9}

    def record_traced_windows(self, trace: Callable[[str], AbstractContextManager[None]]) -> None:
        """Record a running and a paused window inside `trace(phase)`, once files have moved."""
        self.clear_records()
        seconds = self.options.window_seconds
        with self.create_data_set(self.options.mebibytes, has_jobs=True) as directory:
            self.record_paused_window("before")
            with Migration(directory, self.options) as migration:
                migration.wait_for_end(seconds)
                with trace("running"), self.record_window("running"):
                    migration.wait_for_end(seconds)
                if self.get_running_seconds() < GUARD_SECONDS:
                    raise SystemExit("the migration ended before the trace; raise --mebibytes")
                migration.control_job("cancel")
            self.wait_until_settled()
            with trace("after"), self.record_window("after"):
                time.sleep(seconds)

    def run_steps(self) -> Json:
        result: Json = {}
        mebibytes = self.options.mebibytes
        if "alone" in self.options.steps:
            result["alone"] = self.measure_alone()
        if "windows" in self.options.steps:
            result["windows"] = self.measure_windows()
            mebibytes = min(mebibytes,
                            max(result["windows"]["copied_mb_per_s"] * UNINTERRUPTED_SECONDS, 1024))
        if "uninterrupted" in self.options.steps:
            result["uninterrupted"] = self.measure_uninterrupted(mebibytes)
        return {**result, "verified_bytes": self.verified_bytes}

    def stop_agents(self) -> None:
        for host in self.hosts:
            host.send_message(None)


def print_progress(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text, file=sys.stderr, flush=True)
