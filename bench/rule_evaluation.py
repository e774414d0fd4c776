"""Files that the policy engine evaluates a second, its CPU cost, and users' p99 beside it.

Alternates periods without rules and with back-to-back passes. Prints one line of JSON for each,
and then the p99 over all periods of each kind.
"""

import time

from bench.jobs import Workload
from bench.measurement import get_cpu_seconds
from bench.scale_support import (add_files, create_parser, create_top_directories, print_result,
                                 run_temporary_cluster)
from harness.cluster import Cluster, run_exnode, run_exnode_json, wait_until

SHARD_COUNT = 4
WARM_UP_SECONDS = 20
# The added files' bytes do not exist, so nothing may migrate or be repaired.
CLUSTER_OPTIONS = ["--meta-shards", SHARD_COUNT, "--lease-period", "2h", "--migrators", 0]
# No file moves: each is tested against every rule, by age, name, owner and directory.
RULES = """
scan_interval = "100ms"
[[rule]]
name = "cold"
unaccessed_for = "90d"
policy = "archive"
[[rule]]
name = "checkpoints"
pattern = "*.ckpt"
policy = "archive"
[[rule]]
name = "owner"
owner = [900, 901]
min_size = "1GB"
policy = "archive"
[[rule]]
name = "raw"
directory = "/population-*/*/raw"
policy = "archive"
[[watermark]]
tier = "capacity"
high = "99%"
low = "98%"
policy = "archive"
"""


def has_finished_pass(cluster: Cluster) -> bool:
    status = run_exnode_json("rules", "status", cwd=cluster.mounts[0])
    return bool(status["evaluated_shards"] == SHARD_COUNT)


def measure_period(cluster: Cluster, workload: Workload, label: str, seconds: float) -> None:
    nodes = cluster.list_processes(role="meta")
    metric = "exnode_meta_rule_evaluated_files_total"
    start_count, start_cpu_seconds = cluster.sum_metric(metric, role="meta"), get_cpu_seconds(nodes)
    start_time = time.monotonic()
    workload.set_label(label)
    time.sleep(seconds)
    workload.set_label("between")
    file_count = cluster.sum_metric(metric, role="meta") - start_count
    duration = time.monotonic() - start_time
    print_result(label, files_per_second=round(file_count / duration),
                 meta_cores=(get_cpu_seconds(nodes) - start_cpu_seconds) / duration)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--files", type=int, default=2_000_000)
    parser.add_argument("--seconds", type=float, default=5, help="of each period")
    parser.add_argument("--rounds", type=int, default=8)
    arguments = parser.parse_args()
    with run_temporary_cluster(arguments.directory, *CLUSTER_OPTIONS) as cluster:
        mount = cluster.mounts[0]
        create_top_directories(cluster, SHARD_COUNT, "capacity")
        run_exnode("policy", "unset", mount, "--recursive")
        add_files(cluster, arguments.files)
        cluster.start()
        rules_path = cluster.directory / "rules.toml"
        rules_path.write_text(RULES)
        start_time = time.monotonic()
        preview = run_exnode_json("rules", "apply", rules_path, "--dry-run", cwd=mount)
        print_result("dry_run", files=preview["files"], explicit_files=preview["explicit_files"],
                     seconds=time.monotonic() - start_time)
        with Workload([mount / "load"]) as workload:
            workload.write_files(64, 64 << 20)
            workload.start_jobs()
            time.sleep(WARM_UP_SECONDS)
            for _ in range(arguments.rounds):
                measure_period(cluster, workload, "idle", arguments.seconds)
                run_exnode("rules", "apply", rules_path, cwd=mount)
                wait_until(lambda: has_finished_pass(cluster), 600, "a pass has ended", 0.2)
                measure_period(cluster, workload, "rules", arguments.seconds)
                run_exnode("rules", "clear", cwd=mount)
                time.sleep(1)
            for label, classes in sorted(workload.stop_jobs().items()):
                print_result(f"p99_ms_{label}",
                             **{name: summary["p99_ms"] for name, summary in classes.items()})
            workload.verify_files()


if __name__ == "__main__":
    main()
