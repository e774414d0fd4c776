"""What snapshots cost jobs and migration: alternately on clusters without and with them.

Prints one line of JSON for each figure; fails on any wrong answer.
"""

import time

from bench.jobs import DEFAULT_RATES
from bench.paired_cost import compare_cases, create_migration_parser, run_workload
from harness.cluster import run_exnode


def main() -> None:
    parser = create_migration_parser(__doc__)
    parser.add_argument("--snapshots", type=int, default=30)
    arguments = parser.parse_args()
    with (run_workload(arguments) as (_, workload_without),
          run_workload(arguments) as (cluster, workload_with)):
        # Each snapshot preserves some changes, and the jobs fragment both data sets alike.
        for workload in workload_without, workload_with:
            workload.start_jobs(DEFAULT_RATES)
        for index in range(arguments.snapshots):
            run_exnode("snapshot", "create", index, "--mount", cluster.mounts[0])
            time.sleep(0.2)
        for workload in workload_without, workload_with:
            workload.stop_jobs()
        compare_cases(workload_without, workload_with, arguments)


if __name__ == "__main__":
    main()
