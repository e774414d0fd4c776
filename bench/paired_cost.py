"""Compares a cluster that uses a feature with one that does not, in many short alternating runs.

The two runs of a pair meet nearly the same noise, so their ratio varies far less than either.
"""

import argparse
import math
import statistics
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from bench.jobs import DEFAULT_RATES, Workload
from bench.scale_support import create_parser, print_result, run_temporary_cluster
from harness.cluster import Cluster, migrate_paths

CASES = ["jobs", "migration", "both"]
JOB_SECONDS = 0.4
Figures = dict[str, float]


def compare_runs(run_without: Callable[[], Figures], run_with: Callable[[], Figures],
                 is_finished: Callable[[], bool]) -> None:
    """Print each figure's medians, and its mean change with two standard errors, in percent."""
    pairs: list[tuple[Figures, Figures]] = []
    while len(pairs) < 2 or not is_finished():
        if len(pairs) % 2 == 0:
            pairs.append((run_without(), run_with()))
        else:
            figures_with = run_with()
            pairs.append((run_without(), figures_with))
    for field in pairs[0][0]:
        logarithms = [math.log(pair[1][field] / pair[0][field]) for pair in pairs]
        print_result(
            field, pairs=len(pairs),
            medians=[round(statistics.median(run[field] for run in runs), 3)
                     for runs in zip(*pairs)],
            change_percent=round(100 * math.expm1(statistics.mean(logarithms)), 1),
            error_percent=round(200 * statistics.stdev(logarithms) / math.sqrt(len(pairs)), 1))


def create_migration_parser(description: str | None) -> argparse.ArgumentParser:
    parser = create_parser(description)
    parser.add_argument("--files", type=int, default=5000)
    parser.add_argument("--mebibytes", type=int, default=512, help="size of all files")
    parser.add_argument("--seconds", type=float, default=60, help="length of each case")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    return parser


@contextmanager
def run_workload(arguments: argparse.Namespace,
                 *options: object) -> Iterator[tuple[Cluster, Workload]]:
    """Start a cluster with the data set, and verify every byte at the end."""
    with (run_temporary_cluster(arguments.directory, "--mounts", 2, "--lease-period", "5s",
                                "--no-throttle", *options) as cluster,
          Workload([mount / "data" for mount in cluster.mounts]) as workload):
        workload.write_files(arguments.files, arguments.mebibytes << 20, is_heavy_tailed=True,
                             seed=1)
        migrate_paths("archive", workload.roots[0])
        yield cluster, workload
        workload.verify_files()


def measure_migration(workload: Workload) -> Figures:
    """Migrate the data set to another tier and back."""
    # The jobs' new files are small, and would lower the MB/s of each later run.
    paths = [path for path in workload.roots[0].iterdir() if not path.name.startswith("new")]
    migrations = [migrate_paths(policy, *paths) for policy in ("capacity", "archive")]
    byte_count, seconds = (sum(row[field] for row in migrations) for field in ("bytes", "seconds"))
    return {"megabytes_per_second": byte_count / 1e6 / seconds}


def measure_case(workload: Workload, case: str) -> Figures:
    if case == "migration":
        return measure_migration(workload)
    workload.start_jobs(DEFAULT_RATES)
    workload.set_label(case)
    figures: Figures = {}
    if case == "both":
        figures = measure_migration(workload)
    else:
        time.sleep(JOB_SECONDS)
    return figures | {f"{job}_p50_ms": row["p50_ms"]
                      for job, row in workload.stop_jobs()[case].items()}


def compare_cases(workload_without: Workload, workload_with: Workload,
                  arguments: argparse.Namespace) -> None:
    for case in arguments.cases:
        print_result("case", name=case)
        deadline: float = time.monotonic() + arguments.seconds
        compare_runs(partial(measure_case, workload_without, case),
                     partial(measure_case, workload_with, case),
                     lambda: time.monotonic() > deadline)
