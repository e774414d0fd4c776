"""Compares the windows of several runs as one, which resolves a ratio that one run cannot."""

import argparse
import json
from pathlib import Path

from bench.jobs import Call
from bench.site.ratios import (Cycle, Window, compare_windows, compute_committed_rate,
                               group_calls)
from bench.site.report import format_pooled_result


def write_calls(path: Path, calls: list[Call], windows: list[Window],
                committed_bytes: float) -> None:
    with open(path, "a") as output:
        print(json.dumps({"calls": calls, "windows": windows, "committed_bytes": committed_bytes}),
              file=output)


def read_cycles(path: Path) -> list[Cycle]:
    with open(path) as lines:
        return [cycle for run in map(json.loads, lines)
                for cycle in group_calls([Call(*row) for row in run["calls"]],
                                         [Window(*row) for row in run["windows"]])]


def read_committed_rate(path: Path) -> float:
    with open(path) as lines:
        runs = [json.loads(line) for line in lines]
    return compute_committed_rate((Window(*row) for run in runs for row in run["windows"]),
                                  sum(run["committed_bytes"] for run in runs))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path, help="the --calls-output of runs with equal options")
    path = parser.parse_args().path
    print(format_pooled_result({**compare_windows(read_cycles(path)),
                                "mb_per_s": read_committed_rate(path)}))


if __name__ == "__main__":
    main()
