"""Measures the longest stall that each kind of fault causes, under load: python3 -m bench.stalls

Any failed operation or wrong byte ends the run. The exit code is 1 if a target is missed.
"""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

from bench.checked_load import run_checked_load
from bench.jobs import DEFAULT_RATES
from harness.cluster import Cluster, Json, get_exnode, run_exnode, wait_until
from harness.faults import pause_processes

TIERS = ("ssd", "capacity", "archive")
# A lease of 1.2 s, the leader's allowance of 5% for clock drift, and 50 ms for its tick
# and the operation itself.
CACHE_LEASE_SECONDS = 1.31
LEASE_PERIOD_SECONDS = 20
FAULT_SECONDS = 6
RECOVERY_SECONDS = 4
Fault = Callable[[Cluster, int], AbstractContextManager[None]]


def select_depots(cluster: Cluster, round_index: int) -> list[Json]:
    """Return one depot of each tier."""
    tiers = [cluster.list_processes(tier=tier) for tier in TIERS]
    return [depots[round_index % len(depots)] for depots in tiers]


@contextmanager
def keep_dead(cluster: Cluster, processes: list[Json], stop_signal: int) -> Iterator[None]:
    for process in processes:
        os.kill(process["pid"], stop_signal)
    yield
    cluster.start_processes(processes)


@contextmanager
def pause_lease_holder(cluster: Cluster, _: int) -> Iterator[None]:
    """Make the mount without jobs cache every file's attributes, and pause it."""
    [mount] = cluster.list_processes(name="mount2")
    for path in sorted((cluster.mounts[2] / "load").glob("d*/*")):
        path.exists()
    with pause_processes([mount]):
        yield


@contextmanager
def stop_leader_after_mount(cluster: Cluster, round_index: int, delay: float,
                            stop_signal: int) -> Iterator[None]:
    leader = cluster.find_leader(round_index % 2)
    with pause_lease_holder(cluster, round_index):
        time.sleep(delay)
        with keep_dead(cluster, [leader], stop_signal):
            yield


# Name: (target in seconds, fault). The second argument of a fault is the round.
EVENTS: dict[str, tuple[float, Fault]] = {
    "no fault": (float("inf"), lambda cluster, _: pause_processes([])),
    "depot killed": (0.5, lambda cluster, index: keep_dead(
        cluster, select_depots(cluster, index), signal.SIGKILL)),
    "depot paused": (0.5, lambda cluster, index: pause_processes(select_depots(cluster, index))),
    "leader killed": (2, lambda cluster, index: keep_dead(
        cluster, [cluster.find_leader(index % 2)], signal.SIGKILL)),
    "leader paused": (2, lambda cluster, index: pause_processes([cluster.find_leader(index % 2)])),
    "planned restart": (0.2, lambda cluster, index: keep_dead(
        cluster, [cluster.find_leader(index % 2)], signal.SIGTERM)),
    "mount paused": (CACHE_LEASE_SECONDS, pause_lease_holder),
    "mount, restart": (CACHE_LEASE_SECONDS, lambda cluster, index: stop_leader_after_mount(
        cluster, index, 0.5, signal.SIGTERM)),
    "mount, kill": (2, lambda cluster, index: stop_leader_after_mount(
        cluster, index, 2, signal.SIGKILL)),
}


def measure_stalls(cluster: Cluster, events: list[str], round_count: int,
                   policies: list[str]) -> Json:
    """Return {"EVENT/ROUND/PHASE": longest latency in seconds}."""
    with run_checked_load(cluster.mounts[:2], policies, DEFAULT_RATES, 200, 256 << 20) as load:
        time.sleep(2)
        for round_index in range(round_count):
            for event in events:
                label = f"{event}/{round_index}"
                print(time.strftime("%H:%M:%S"), label, file=sys.stderr)
                load.workload.set_label(f"{label}/onset")
                with EVENTS[event][1](cluster, round_index):
                    time.sleep(FAULT_SECONDS / 2)
                    load.workload.set_label(f"{label}/later")
                    time.sleep(FAULT_SECONDS / 2)
                    load.workload.set_label(f"{label}/return")
                time.sleep(RECOVERY_SECONDS)
    for label, classes in sorted(load.latencies.items()):
        print(label, {name: round(summary["max_ms"]) for name, summary in classes.items()},
              file=sys.stderr)
    return {label: max(summary["max_ms"] for summary in classes.values()) / 1000
            for label, classes in load.latencies.items()}


def measure_orphan_lifetime(cluster: Cluster, round_index: int) -> float:
    """Kill the migrators during a copy; return the seconds until its allocations are gone."""
    directories = [Path(depot["data_dir"], "allocations")
                   for depot in cluster.list_processes(tier="archive")]

    def list_allocations() -> set[int]:
        return {int(name, 16) for directory in directories for name in os.listdir(directory)}

    path = cluster.mounts[0] / f"orphans{round_index}"
    subprocess.run(["dd", "if=/dev/urandom", f"of={path}", "bs=1M", "count=256", "status=none"],
                   check=True, timeout=120)
    migrators = cluster.list_processes(role="migrator")
    earlier_allocations = list_allocations()
    run_exnode("migrate", path, "--policy", "archive")
    wait_until(lambda: list_allocations() - earlier_allocations, 30, "the copy has begun")
    start_time = time.monotonic()
    cluster.kill_processes(migrators)
    orphans = list_allocations() - earlier_allocations - {
        fragment["allocation"] for segment in get_exnode(path)["segments"]
        for fragment in segment["fragments"]}
    if not orphans:
        raise RuntimeError("the copy finished before the migrators were killed")
    wait_until(lambda: not orphans & list_allocations(), 120, "the orphans are gone")
    lifetime = time.monotonic() - start_time
    path.unlink()
    cluster.start_processes(migrators)
    return lifetime


def print_row(event: str, target: float, values: list[float], details: str = "") -> bool:
    is_met = max(values) <= target
    print(f"{event:16} target {target:4} s  {'met   ' if is_met else 'MISSED'}  "
          f"{' '.join(f'{value:.3f}' for value in values)}  {details}")
    return is_met


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--events", nargs="+", choices=[*EVENTS, "orphans"],
                        default=[*EVENTS, "orphans"])
    parser.add_argument("--policies", nargs="*", default=["capacity", "archive", "mirror"],
                        help="the files migrate to these in turn; none turns migration off")
    parser.add_argument("--directory", type=Path, help="a new directory for the cluster, which is "
                        "kept; default: a temporary one under TMPDIR")
    arguments = parser.parse_args()
    events = [event for event in arguments.events if event in EVENTS]
    rounds = range(arguments.rounds)
    results = []
    with tempfile.TemporaryDirectory(prefix="exnode-stalls-") as temporary_directory:
        directory = arguments.directory or Path(temporary_directory)
        options = ("--mounts", 3, "--lease-period", f"{LEASE_PERIOD_SECONDS}s")
        if events:
            with Cluster(directory / "stalls", *options) as cluster:
                stalls = measure_stalls(cluster, events, arguments.rounds, arguments.policies)
        for event in events:
            phases = {phase: [stalls[f"{event}/{index}/{phase}"] for index in rounds]
                      for phase in ("onset", "later", "return")}
            details = ", ".join(f"{phase} {max(values):.3f}" for phase, values in phases.items())
            results.append(print_row(event, EVENTS[event][0],
                                     [max(values) for values in zip(*phases.values())], details))
        if "orphans" in arguments.events:
            with (Cluster(directory / "orphans", *options) as cluster,
                  run_checked_load(cluster.mounts[:2], [], DEFAULT_RATES)):
                lifetimes = [measure_orphan_lifetime(cluster, index) for index in rounds]
            results.append(print_row("orphans", LEASE_PERIOD_SECONDS, lifetimes))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
