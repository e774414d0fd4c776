"""Measures the re-encoding of small files beside users' metadata calls. Fails on a wrong answer.

Windows in which the files migrate back to back alternate with idle ones. A running window lasts
from the first command to the end of the last migration, so it includes every scan. The benchmark
uses only the documented command line, so `--program` may be any version of `exnode`.
"""

import argparse
import itertools
import json
import random
import re
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from bench.jobs import Workload, get_time
from bench.measurement import get_cpu_seconds
from bench.site.ratios import Window, compare_windows, group_calls
from harness.cluster import BIN_DIRECTORY, Cluster, Json, fetch_metrics, wait_until

MAX_FILE_BYTES = 16384
# Calls a second. A `rename` is two renames, and a `list` is `ls -l` of 1,000 files.
USER_RATES = {"stat": 200.0, "chmod": 200.0, "rename": 200.0, "create": 200.0, "list": 20.0}
# The classes that `--mix wide` adds: 4 KiB reads, and 4 KiB writes with fsync.
DATA_RATES = {"read": 200.0, "rewrite": 50.0, "append": 50.0}
STEPS = ["measure", "verify"]
DRAIN_SECONDS = 3  # Old copies have a grace period of 0.5 s, and a depot renews every second.
MIGRATION_TIMEOUT_SECONDS = 3600
SMALL_CACHE_BYTES_PER_FILE = 128  # Half of it caches blocks, of which a file takes about 200 bytes.


class Migrations:
    """Each run_ method moves files to the next policy, waits, and returns their number."""

    def __init__(self, cluster: Cluster, root: Path) -> None:
        self.cluster = cluster
        self.root = root
        # A data set from an earlier run may have either policy.
        exnode = cluster.query_json("show", next(path for path in root.rglob("f*")))
        self.policies = itertools.cycle(["capacity", "archive"])
        if exnode["policy"] == "capacity":
            next(self.policies)
        self.digit_positions = itertools.cycle(range(3))
        self.has_explicit_policies = bool(exnode["explicit"])
        self.trees = iter(sorted(root.glob("tree*")))

    def run_job(self) -> int:
        return self.migrate_directory(self.root, next(self.policies))

    def run_tree_job(self) -> int:
        return self.migrate_directory(next(self.trees), "capacity")

    def migrate_directory(self, directory: Path, policy: str) -> int:
        result = self.cluster.run_exnode("migrate", directory, "--policy", policy, "--recursive",
                                         "--wait", "--json", timeout=MIGRATION_TIMEOUT_SECONDS)
        self.has_explicit_policies = True
        return int(json.loads(result.stdout)["files"])

    def unset_policies(self) -> None:
        """Let rules move the files again, if a job has excluded them."""
        if self.has_explicit_policies:
            self.cluster.run_exnode("policy", "unset", self.root, "--recursive",
                                    timeout=MIGRATION_TIMEOUT_SECONDS)
        self.has_explicit_policies = False

    def run_age_rule(self) -> int:
        return self.run_rule('unmodified_for = "1s"')

    def run_half_rule(self) -> int:
        """Select by one digit of the file's number, so that each segment keeps about half."""
        digits = "".join(random.sample("0123456789", 5))
        return self.run_rule(f'pattern = "f*[{digits}]{"?" * next(self.digit_positions)}"')

    def run_rule(self, condition: str) -> int:
        def count_moved_files() -> list[int]:
            status = self.cluster.query_json("rules", "status", "--mount", self.root)
            if status["evaluated_shards"] < status["shards"] or status["backlog"]["files"]:
                return []
            return [status["rules"][0]["moved"]["files"]]

        path = self.cluster.directory / "rules.toml"
        path.write_text(f'scan_interval = "10 min"\nmin_residence = "0s"\n[[rule]]\nname = "cool"\n'
                        f'policy = "{next(self.policies)}"\n{condition}\n')
        self.cluster.run_exnode("rules", "apply", path, "--mount", self.root)
        return wait_until(count_moved_files, MIGRATION_TIMEOUT_SECONDS,
                          "the rule has moved its files", interval=0.25)[0]


# `half-rule` is last, because it leaves segments that a rule no longer moves as a whole.
CASES = {"age-rule": Migrations.run_age_rule, "job": Migrations.run_job,
         "alone": Migrations.run_job, "half-rule": Migrations.run_half_rule}
# `small-cache` changes the cluster's settings for all later cases and runs. The other two move
# each tree of an uneven --layout once, from its mirrors, so they must come first.
OPTIONAL_CASES = {"small-cache": Migrations.run_job, "trees": Migrations.run_tree_job,
                  "trees-alone": Migrations.run_tree_job}


def count_copy_seconds(processes: list[Json]) -> Counter[str]:
    """Return the time of the migrators' copies by activity; earlier releases report none."""
    seconds: Counter[str] = Counter()
    for process in processes:
        if process["role"] == "migrator":
            samples = re.findall(r'^exnode_migrator_copy_seconds_total{activity="(\w+)"} (\S+)$',
                                 fetch_metrics(process["metrics_address"]), re.M)
            seconds.update({activity: round(float(value)) for activity, value in samples})
    return seconds


class Recorder:
    """Times the windows of one case."""

    def __init__(self, cluster: Cluster, migrate: Callable[[], int], window_seconds: float) -> None:
        self.processes = cluster.list_processes(running=True)
        self.migrate = migrate
        self.window_seconds = window_seconds
        self.windows: list[Window] = []
        self.rates: list[int] = []
        self.file_count = 0
        self.cpu_seconds = 0.0
        self.start_copy_seconds = count_copy_seconds(self.processes)

    @contextmanager
    def record_window(self, phase: str) -> Iterator[float]:
        start_time = get_time()
        yield start_time
        self.windows.append(Window(len(self.rates), phase, start_time, get_time()))

    def record_pause(self, phase: str, seconds: float) -> None:
        with self.record_window(phase):
            time.sleep(seconds)

    def record_cycle(self, idle_seconds: float) -> None:
        self.record_pause("before", idle_seconds / 2)
        file_count = 0
        self.cpu_seconds -= get_cpu_seconds(self.processes)
        with self.record_window("running") as start_time:
            while file_count == 0 or get_time() < start_time + self.window_seconds:
                file_count += self.migrate()
        self.cpu_seconds += get_cpu_seconds(self.processes)
        rate = round(file_count / (self.windows[-1].end_time - start_time))
        self.record_pause("draining", DRAIN_SECONDS)
        self.record_pause("after", idle_seconds / 2)
        self.file_count += file_count
        self.rates.append(rate)

    def summarize_rates(self) -> Json:
        seconds = sum(window.end_time - window.start_time for window in self.windows
                      if window.phase == "running")
        return {"files_per_s": round(self.file_count / seconds), "seconds": round(seconds, 1),
                "window_rates": self.rates,
                "copy_seconds": dict(count_copy_seconds(self.processes) - self.start_copy_seconds),
                "cpu_us_per_file": round(self.cpu_seconds / self.file_count * 1e6, 1)}


def measure_case(cluster: Cluster, workload: Workload, migrations: Migrations, case: str,
                 arguments: argparse.Namespace) -> Json:
    if case == "small-cache":
        limit_store_cache(cluster, arguments.files)
    recorder = Recorder(cluster, lambda: (CASES | OPTIONAL_CASES)[case](migrations),
                        0 if case.startswith("trees") else arguments.window_seconds)
    if case.endswith("alone"):
        for _ in range(1 if case == "alone" else arguments.cycles):
            recorder.record_cycle(0)
        return recorder.summarize_rates()
    if case.endswith("rule"):
        migrations.unset_policies()
    start_users(workload, arguments)
    time.sleep(DRAIN_SECONDS)
    for _ in range(arguments.cycles):
        recorder.record_cycle(arguments.window_seconds)
    calls = workload.collect_calls()
    cluster.run_exnode("rules", "clear", "--mount", migrations.root)
    return {**recorder.summarize_rates(), **compare_windows(group_calls(calls, recorder.windows))}


def limit_store_cache(cluster: Cluster, file_count: int) -> None:
    """Restart the metadata nodes with a block cache that holds a part of their stores."""
    cache_mib = max(file_count * SMALL_CACHE_BYTES_PER_FILE >> 20, 16)
    names = [node["name"] for node in cluster.list_processes(role="meta")]
    if "cache_size" not in cluster.get_config_path(names[0]).read_text():
        cluster.add_setting(names, f'cache_size = "{cache_mib}MiB"')


def set_slowdown(cluster: Cluster, percent: int) -> None:
    names = [depot["name"] for depot in cluster.list_processes(role="depot")]
    cluster.add_setting(names, f"foreground_slowdown_percent = {percent}")


def start_users(workload: Workload, arguments: argparse.Namespace) -> None:
    rates = USER_RATES | (DATA_RATES if arguments.mix == "wide" else {})
    workload.start_jobs({name: rate * arguments.load for name, rate in rates.items()})


def format_case(case: str, result: Json) -> str:
    lines = [f"{case}: {result['files_per_s']} files/s over {result['seconds']} s, "
             f"windows {result['window_rates']}, {result['cpu_us_per_file']} CPU us a file",
             f"  copies' seconds: {result['copy_seconds']}"]
    for name, row in result.get("classes", {}).items():
        lines.append(f"  {name:7} p99 {row['paused_ms']:6.2f} -> {row['running_ms']:6.2f} ms = "
                     f"{row['ratio']:.2f}x ({row['interval'][0]:.2f} to {row['interval'][1]:.2f}), "
                     f"control {row['control']:.2f}, {row['sample_count']} samples")
    return "\n".join(lines)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--case", action="append", choices=CASES | OPTIONAL_CASES,
                        help="repeatable")
    parser.add_argument("--files", type=int, default=2000000)
    parser.add_argument("--layout", choices=["even", "uneven", "interleaved"], default="even",
                        help="directories of 1,000 files, or one random tree for each cycle; the "
                        "trees are written one after another, or all at once")
    parser.add_argument("--overwritten", type=float, default=0,
                        help="the fraction of the files that are written twice")
    parser.add_argument("--mix", choices=["metadata", "wide"], default="metadata",
                        help="of the users' calls; wide adds reads and synced writes")
    parser.add_argument("--slowdown-percent", type=int,
                        help="the depots' foreground_slowdown_percent")
    parser.add_argument("--cycles", type=int, default=4, help="running windows; an even number")
    parser.add_argument("--window-seconds", type=float, default=15, help="the minimum length")
    parser.add_argument("--warmup-seconds", type=float, default=60, help="of the users alone")
    parser.add_argument("--load", type=float, default=1, help="multiplies the users' rates")
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"), help="for the cluster")
    parser.add_argument("--data-set", type=Path,
                        help="keeps the cluster in this directory, and reuses its files")
    parser.add_argument("--steps", nargs="*", choices=STEPS, default=STEPS,
                        help="what follows the writing; a later run may verify a --data-set")
    parser.add_argument("--program", type=Path, default=BIN_DIRECTORY / "exnode")
    parser.add_argument("--output", type=Path, help="writes all figures as JSON")
    arguments = parser.parse_args()
    if arguments.cycles < 2 or arguments.cycles % 2:
        parser.error(f"--cycles={arguments.cycles} must be even and at least 2")
    if arguments.layout == "even" and {"trees", "trees-alone"} & set(arguments.case or []):
        parser.error("the cases trees and trees-alone need --layout uneven or interleaved")
    if arguments.mix == "wide" and arguments.data_set:
        parser.error("--mix wide modifies the files, so --data-set cannot keep them")
    return arguments


def measure_cases(cluster: Cluster, workload: Workload, arguments: argparse.Namespace) -> Json:
    # The users create their files under the same names in each run.
    for directory in workload.roots[0].glob("new*"):
        directory.rename(tempfile.mkdtemp(dir=cluster.mounts[0]))
    # The last segments close, and users' latency settles as the mounts' caches fill.
    start_users(workload, arguments)
    time.sleep(max(arguments.warmup_seconds, DRAIN_SECONDS))
    workload.stop_jobs()
    migrations = Migrations(cluster, workload.roots[0])
    results: Json = {}
    for case in arguments.case or CASES:
        results[case] = measure_case(cluster, workload, migrations, case, arguments)
        print(format_case(case, results[case]), flush=True)
    return results


def main() -> None:
    arguments = parse_arguments()
    results: Json = {}
    with tempfile.TemporaryDirectory(prefix="exnode-bench-", dir=arguments.directory) as default:
        path = Path(arguments.data_set or default)
        cluster = Cluster(path / "cluster", "--mounts", "2", "--lease-period", "5s",
                          "--no-throttle")
        cluster.directory.mkdir(parents=True, exist_ok=True)
        cluster.binary = arguments.program.resolve()
        with cluster, Workload([mount / "data" for mount in cluster.mounts]) as workload:
            if arguments.slowdown_percent is not None:
                set_slowdown(cluster, arguments.slowdown_percent)
            workload.provide_small_files(
                arguments.files, MAX_FILE_BYTES, path,
                tree_count=0 if arguments.layout == "even" else arguments.cycles,
                is_interleaved=arguments.layout == "interleaved",
                overwritten_fraction=arguments.overwritten)
            if "measure" in arguments.steps:
                results = measure_cases(cluster, workload, arguments)
            if "verify" in arguments.steps:
                results["verified_bytes"] = workload.verify_files()
                print(f"verified {results['verified_bytes']} bytes in {arguments.files} files")
    if arguments.output:
        arguments.output.write_text(json.dumps(results, indent=1))


if __name__ == "__main__":
    main()
