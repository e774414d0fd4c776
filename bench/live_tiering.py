"""Migrations on a local cluster. Prints its tables; fails on any wrong answer.

It uses only the documented command line, so EXNODE_BIN_DIR may hold any version of `exnode`
beside this version's `workload`.
"""

import argparse
import json
import os
import sys
from pathlib import Path

from bench.report import format_latency_tables, format_main_table
from bench.scenarios import SCENARIOS
from harness.cluster import Json


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--scenario", action="append", choices=SCENARIOS, help="repeatable")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="on the disk")
    parser.add_argument("--tmpfs", type=Path, default=Path("/dev/shm"), help="on a tmpfs")
    parser.add_argument("--throttle", action="store_true",
                        help="throttle the tiers in `failure`")
    parser.add_argument("--mebibytes", type=int, default=4096,
                        help="size of a data set; twice that on tmpfs, a quarter in `hot`, "
                             "an eighth in `limit`")
    parser.add_argument("--transitions", type=int, choices=[1, 2, 3], default=3,
                        help="how far to go from mirror through 6+3 and 10+4 back to mirror")
    parser.add_argument("--small-files", type=int, default=100000, help="16 KiB files in `small`")
    parser.add_argument("--idle-seconds", type=float, default=15, help="of each idle reference")
    parser.add_argument("--load", type=float, default=1, help="multiplies the jobs' rates")
    parser.add_argument("--cluster-option", action="append", default=[], metavar="OPTION",
                        help="for `exnode cluster up`, such as --cluster-option=--migrators=4")
    parser.add_argument("--depot-option", action="append", default=[], metavar="'KEY = VALUE'",
                        help="a line for the depots' configuration; repeatable")
    parser.add_argument("--compare", action="append", default=[], type=Path, metavar="NAME.json",
                        help="adds a column: an --output file, or another file system's figures "
                             "by the paths in bench/report.py; repeatable")
    parser.add_argument("--output", type=Path, help="writes all figures as JSON")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    others = {path.stem: json.loads(path.read_text()) for path in arguments.compare}
    result: Json = {"core_count": len(os.sched_getaffinity(0))}
    for name in arguments.scenario or SCENARIOS:
        print(f"Running scenario '{name}'", file=sys.stderr)
        result[name] = SCENARIOS[name](arguments)
        if arguments.output:
            arguments.output.write_text(json.dumps(result, indent=1))
    print(format_main_table({"exnode": result, **others}), *format_latency_tables(result),
          sep="\n\n")


if __name__ == "__main__":
    main()
