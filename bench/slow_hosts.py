"""Jobs' latency during live tiering while one host is slow, lossy, frozen or dead. Needs root.

Prints one line of JSON for each event and round. A failed operation or a wrong byte ends the run.
"""

import signal
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from pathlib import Path

from bench.checked_load import run_checked_load
from bench.jobs import DEFAULT_RATES, Workload
from bench.scale_support import create_parser, print_result
from bench.stalls import TIERS, keep_dead
from harness.cluster import Json
from harness.faults import FaultyCluster, pause_processes, stutter_processes
from harness.format_fixture import SHARD_SHIFT
from harness.history.storage_faults import fail_disk, use_loop_disk

ONSET_SECONDS, PHASE_SECONDS, RECOVERY_SECONDS = 3, 5, 4
LOOP_DISK_NODE = "meta1"
Fault = Callable[[FaultyCluster, list[Json]], AbstractContextManager[None]]


@contextmanager
def keep_lost(cluster: FaultyCluster, depots: list[Json]) -> Iterator[None]:
    """Kill and drain `depots`, which starts their rebuild without the repair delay."""
    with keep_dead(cluster, depots, signal.SIGKILL):
        for depot in depots:
            cluster.run_exnode("depot", "drain", depot["name"])
        yield
    for depot in depots:
        cluster.run_exnode("depot", "drain", depot["name"], "--cancel")


FAULTS: dict[str, Fault] = {
    "none": lambda *_: nullcontext(),
    "slow": lambda _, targets: stutter_processes(targets),
    "lossy": lambda cluster, targets: cluster.partition_network(targets, is_lossy=True),
    "frozen": lambda _, targets: pause_processes(targets),
    "dead": lambda cluster, targets: keep_dead(cluster, targets, signal.SIGKILL),
    "hung-disk": lambda _, targets: fail_disk("hung disk", targets[0]["data_dir"]),
    "rebuilt": keep_lost,
}
EVENTS = ["none:host",
          *(f"{fault}:{target}" for target in ("host", "leader", "migrator", "mount")
            for fault in ("slow", "lossy", "frozen")),
          "dead:host", "dead:leader", "hung-disk:leader", "rebuilt:depot", "slow:servers"]


def select_targets(cluster: FaultyCluster, fault: str, target: str, index: int) -> list[Json]:
    if target == "leader":
        shard = next((cluster.mounts[0] / "load").glob("d*/*")).stat().st_ino >> SHARD_SHIFT
        while (leader := cluster.find_leader(shard))["name"] != LOOP_DISK_NODE and (
                fault == "hung-disk"):
            cluster.stop_processes(leader["name"])
            cluster.start_processes([leader])
            time.sleep(RECOVERY_SECONDS)
        return [leader]
    if target == "servers":
        return cluster.list_processes(role="depot") + cluster.list_processes(role="meta")
    names = {"host": f"{TIERS[index % len(TIERS)]}-0", "depot": f"capacity-{index % 12}",
             "migrator": "migrator0", "mount": "mount2"}
    return cluster.list_processes(name=names[target])


def read_counters(cluster: FaultyCluster) -> dict[str, float]:
    """Omit the processes that a fault may have stopped."""
    return {"swapped_bytes": cluster.sum_metric("exnode_migrator_swapped_bytes_total",
                                                name="migrator1"),
            "rebuilt_bytes": cluster.sum_metric("exnode_migrator_rebuilt_bytes_total",
                                                name="migrator1"),
            "hedges": sum(cluster.sum_metric("exnode_client_hedged_reads_total", name=name)
                          for name in ("mount0", "mount1")),
            "elections": cluster.read_logs("meta*").count(" leads term ")}


def measure_event(cluster: FaultyCluster, event: str, round_count: int, mebibytes: int) -> None:
    counts: dict[str, Json] = {}
    fault, target = event.split(":")
    with run_checked_load(cluster.mounts[:2], ["capacity", "archive", "mirror"], DEFAULT_RATES, 200,
                          mebibytes << 20) as load:
        def run_phase(label: str, seconds: float) -> None:
            load.workload.set_label(label)
            initial = read_counters(cluster)
            time.sleep(seconds)
            counts[label] = {name: round(value - initial[name])
                             for name, value in read_counters(cluster).items()}
            load.workload.set_label("between")

        for index in range(round_count):
            time.sleep(RECOVERY_SECONDS)
            run_phase(f"{event}/{index}/before", PHASE_SECONDS)
            targets = select_targets(cluster, fault, target, index)
            if target == "mount":  # It caches the attributes of every file, but opens none.
                for path in (cluster.mounts[2] / "load").glob("d*/*"):
                    path.exists()
            load.workload.set_label(f"{event}/{index}/onset")
            with FAULTS[fault](cluster, targets):
                run_phase(f"{event}/{index}/onset", ONSET_SECONDS)
                run_phase(f"{event}/{index}/later", PHASE_SECONDS)
        time.sleep(3 * RECOVERY_SECONDS)  # The jobs make the calls that the fault has delayed.
    for name in (f"{event}/{index}" for index in range(round_count)):
        phases = {phase: load.latencies[f"{name}/{phase}"]
                  for phase in ("before", "onset", "later")}
        print_result(
            name,
            p99_ms={kind: [round(phases[phase][kind]["p99_ms"], 1) for phase in ("before", "later")]
                    for kind in DEFAULT_RATES},
            longest_ms=[round(max(summary["max_ms"] for summary in classes.values()))
                        for classes in phases.values()],
            **{counter: [counts[f"{name}/{phase}"][counter] for phase in phases]
               for counter in counts[f"{name}/before"]})


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--events", nargs="+", choices=EVENTS, default=EVENTS)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--mebibytes", type=int, default=256, help="size of the data set")
    parser.add_argument("--cold-gibibytes", type=int, default=12, help="more data, for a rebuild")
    arguments = parser.parse_args()
    for event in arguments.events:
        with ExitStack() as stack:
            path = stack.enter_context(
                tempfile.TemporaryDirectory(prefix="exnode-slow-", dir=arguments.directory))
            cluster = stack.enter_context(
                FaultyCluster(Path(path), "--mounts", 3, "--lease-period", "20s"))
            if event == "hung-disk:leader":
                stack.enter_context(use_loop_disk(cluster, cluster.get_processes()[LOOP_DISK_NODE]))
            if event == "rebuilt:depot":
                cluster.run_exnode("policy", "set", ".", "capacity")
                cold_files = stack.enter_context(Workload([cluster.mounts[0] / "cold"]))
                cold_files.write_files(64, arguments.cold_gibibytes << 30)
                stack.callback(cold_files.verify_files)
            measure_event(cluster, event, arguments.rounds, arguments.mebibytes)


if __name__ == "__main__":
    main()
