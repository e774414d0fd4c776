"""What an archiver costs jobs and migration: alternately on clusters without and with one.

Prints one line of JSON for each figure; fails on any wrong answer.
"""

from bench.paired_cost import compare_cases, create_migration_parser, run_workload
from harness.backup import wait_for_restore_point


def main() -> None:
    arguments = create_migration_parser(__doc__).parse_args()
    with (run_workload(arguments) as (_, workload_without),
          run_workload(arguments, "--archiver") as (cluster, workload_with)):
        wait_for_restore_point(cluster)
        compare_cases(workload_without, workload_with, arguments)


if __name__ == "__main__":
    main()
