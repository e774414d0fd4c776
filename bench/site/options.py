"""The options of a measurement, on one machine or on a list of hosts."""

import argparse
from pathlib import Path
from typing import NamedTuple


class Policy(NamedTuple):
    tier: str
    expansion: float  # Stored bytes for each byte of a file.


POLICIES = {"mirror": Policy("ssd", 3), "capacity": Policy("capacity", 1.5),
            "archive": Policy("archive", 1.4)}
STEPS = ["alone", "windows", "uninterrupted"]
# The values without and with --quick.
DEFAULTS = {"steps": (STEPS, ["windows"]), "samples": (20000, 2000), "window_seconds": (4, 3),
            "mebibytes": (12288, 3072),
            # The p99 of `stat` doubles about 40 s after the jobs start, which would void a run.
            "warm_up_seconds": (45, 3)}


def parse_positive(text: str) -> float:
    if not float(text) > 0:
        raise argparse.ArgumentTypeError(f"{text} is not positive")
    return float(text)


def add_options(parser: argparse.ArgumentParser) -> None:
    def describe_default(name: str) -> str:
        return "; default {}, or {} with --quick".format(*DEFAULTS[name])

    parser.add_argument("--quick", action="store_true",
                        help="about a minute; shows a large change, but cannot resolve 1.25x")
    parser.add_argument("--steps", nargs="*", choices=STEPS,
                        help="`alone` has no jobs" + describe_default("steps"))
    parser.add_argument("--source", choices=POLICIES, default="mirror", help="default mirror")
    parser.add_argument("--target", choices=POLICIES, default="capacity", help="default capacity")
    parser.add_argument("--load", type=parse_positive, default=1,
                        help="the default of 1 is 1,000 calls a second in all")
    parser.add_argument("--streams", action="store_true", help="add large reads and checkpoints")
    for name, text in [("samples", "of each class, running and paused"),
                       ("window_seconds", "of a running window, and of a pause"),
                       ("warm_up_seconds", "of jobs before a data set's first window"),
                       ("mebibytes", "of one data set, over all clients")]:
        parser.add_argument("--" + name.replace("_", "-"), type=parse_positive,
                            help=text + describe_default(name))
    parser.add_argument("--bandwidth-limit", help="for `exnode migrate`")
    parser.add_argument("--output", type=Path, help="appends the result as a line of JSON")
    parser.add_argument("--calls-output", type=Path,
                        help="appends the windows and every call's latency, for bench.site.pool")


def parse_options(parser: argparse.ArgumentParser) -> argparse.Namespace:
    options = parser.parse_args()
    if options.source == options.target:
        parser.error(f"--source and --target are both '{options.source}'")
    for name, values in DEFAULTS.items():
        if getattr(options, name) is None:
            setattr(options, name, values[options.quick])
    return options
