"""Runs real programs on a mount and on a local disk, compares the results and prints the times.

Without --mounts it starts a cluster under TMPDIR, and migrates the files while the programs run.
"""

import argparse
import difflib
import json
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from bench.programs.scenarios import SCENARIOS, Workspace, create_sources
from harness.cluster import Cluster, Json
from harness.migration_loop import keep_migrating


def time_scenario(name: str, roots: list[Path], sources: Path, target: str) -> tuple[str, float]:
    """Return the scenario's result and seconds. Its files are removed afterwards."""
    directory = Path(tempfile.mkdtemp(prefix=f"{name}-", dir=roots[0]))
    try:
        with tempfile.TemporaryDirectory() as scratch:
            space = Workspace(directory, roots[-1] / directory.name, sources, Path(scratch), target)
            start_time = time.monotonic()
            return SCENARIOS[name](space), round(time.monotonic() - start_time, 2)
    finally:
        shutil.rmtree(directory)


def compare_scenario(name: str, mounts: list[Path], sources: Path, target: str) -> Json:
    expected, local_seconds = time_scenario(name, [sources.parent], sources, target)
    row: Json = {"program": name, "local_seconds": local_seconds}
    try:
        actual, row["seconds"] = time_scenario(name, mounts, sources, target)
    except (OSError, RuntimeError, subprocess.TimeoutExpired) as error:
        return {**row, "error": str(error)}
    if actual != expected:
        lines = difflib.unified_diff(expected.splitlines(), actual.splitlines(), "local", "mount")
        row["error"] = "\n".join(list(lines)[:20])
    return row


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m bench.programs", description=__doc__)
    parser.add_argument("--mounts", type=Path, nargs="+", metavar="DIRECTORY",
                        help="one directory of any file system, through one or two mounts")
    parser.add_argument("--without-migration", action="store_true",
                        help="one mount of an idle, unthrottled cluster, to compare with a peer")
    parser.add_argument("--programs", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--build-target", default="exnode_common", help="default: %(default)s")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    failure_count = 0
    with ExitStack() as stack:
        work_directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="exnode-")))
        sources = work_directory / "sources"
        create_sources(sources)
        if arguments.mounts:
            mounts = [mount.resolve() for mount in arguments.mounts]
        elif arguments.without_migration:
            cluster = Cluster(work_directory / "cluster", "--no-throttle")
            mounts = stack.enter_context(cluster).mounts
        else:
            mounts = stack.enter_context(Cluster(work_directory / "cluster", "--mounts", 2)).mounts
            stack.callback(lambda: print(totals, file=sys.stderr))
            totals = stack.enter_context(keep_migrating(mounts[0]))
        for name in arguments.programs:
            row = compare_scenario(name, mounts, sources, arguments.build_target)
            failure_count += "error" in row
            print(json.dumps(row), flush=True)
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
