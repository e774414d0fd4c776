"""Measures live tiering on a running cluster. Start it on each client with a distinct --rank.

Rank 0 migrates and prints the results. Any rank fails on a wrong byte.
"""

import argparse
import json
import subprocess
import time
from functools import partial
from pathlib import Path

from bench.jobs import DEFAULT_RATES, Workload
from bench.multi_host import Group, migrate_tree
from bench.site.costs import format_costs, measure_costs
from bench.site.report import format_result, summarize_run
from harness.cluster import Json

# 8 MiB each, so these are a second's transfers at --load 1.
STREAM_RATES = {"scan": 1.0, "checkpoint": 0.5}
WARM_UP_SECONDS = 5


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--mebibytes", type=int, default=12288, help="of all ranks' files")
    parser.add_argument("--load", type=float, default=1, help="1 is 1,000 operations/s in all")
    parser.add_argument("--streams", action="store_true", help="add large reads and checkpoints")
    parser.add_argument("--policies", default="capacity", help="to migrate to, in turn")
    parser.add_argument("--idle-seconds", type=float, default=55, help="of each idle reference")
    parser.add_argument("--free-seconds", type=float, default=10,
                        help="count towards a migration's latency, for freeing the old copies; "
                             "that takes half the lease period")
    parser.add_argument("--bandwidth-limit")
    parser.add_argument("--output", type=Path, help="appends each result as a line of JSON")


def run_hook(group: Group, command: str | None) -> None:
    group.exchange_values()
    if command and group.rank == 0:
        subprocess.run(command, shell=True, check=True)
    group.exchange_values()


def run_phases(group: Group, workload: Workload, arguments: argparse.Namespace) -> list[Json]:
    """Migrate to each policy between two idle references; return each migration's counts."""
    def run_phase(label: str, seconds: float) -> None:
        if arguments.load:
            workload.set_label(label)
            time.sleep(seconds)

    def run_idle_reference(index: int) -> None:
        run_phase("warm-up", WARM_UP_SECONDS)
        for half in "ab":
            run_phase(f"idle{index}{half}", arguments.idle_seconds / 2)
        run_phase("warm-up", 0)
        group.exchange_values()

    options = ["--bandwidth-limit", arguments.bandwidth_limit] if arguments.bandwidth_limit else []
    migrations = []
    run_idle_reference(0)
    for index, policy in enumerate(arguments.policies.split(",")):
        run_phase(f"migration{index}", 0)
        migrate = partial(migrate_tree, policy, group.root, *options)
        if arguments.site_directory:
            migrate = partial(measure_costs, arguments.site_directory, migrate)
        migrations.append(group.exchange_values(migrate() if group.rank == 0 else None)[0])
        time.sleep(arguments.free_seconds)
        run_idle_reference(index + 1)
    return migrations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="a new directory on the mount")
    parser.add_argument("--rank", type=int, required=True)
    parser.add_argument("--ranks", type=int, required=True)
    parser.add_argument("--before", help="a command that rank 0 runs once the files are written")
    parser.add_argument("--after", help="one that it runs before they are verified")
    parser.add_argument("--site-directory", type=Path, help="of bench.site; adds the costs")
    parser.set_defaults(interface="", migrator_metrics=None)
    add_options(parser)
    arguments = parser.parse_args()
    group = Group(arguments)
    rates = DEFAULT_RATES | (STREAM_RATES if arguments.streams else {})
    mebibytes = arguments.mebibytes // group.size
    with Workload([group.root / str(group.rank)]) as workload:
        workload.write_files(mebibytes, mebibytes << 20, is_heavy_tailed=True)
        run_hook(group, arguments.before)
        if arguments.load:
            workload.start_jobs({name: rate * arguments.load / group.size
                                 for name, rate in rates.items()})
        migrations = run_phases(group, workload, arguments)
        latencies = group.exchange_values(workload.stop_jobs() if arguments.load else {})
        run_hook(group, arguments.after)
        verified_bytes = sum(group.exchange_values(workload.verify_files()))
    if group.rank != 0:
        return
    for index, policy in enumerate(arguments.policies.split(",")):
        result = {"policy": policy, "verified_bytes": verified_bytes,
                  **summarize_run(migrations[index], latencies, index)}
        print(format_result(result), flush=True)
        if costs := migrations[index].get("costs"):
            result.update(costs)
            print(format_costs(costs), flush=True)
        if arguments.output:
            with open(arguments.output, "a") as output:
                print(json.dumps(result), file=output)


if __name__ == "__main__":
    main()
