"""Runs the unit tests and as many short cluster tests as fit a few minutes."""

import argparse
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from harness.cluster import BIN_DIRECTORY

WORKER_BUDGET_SECONDS = 160


class Area(NamedTuple):
    """Each field lists names, separated by spaces."""

    unit_prefixes: str
    integration_files: str
    regression_directories: str


AREAS = {
    "mount": Area("mount client", "coherence directory_moves kernel_features kernel_state "
                  "open_files posix posix_model sharing users write_back", "mount mappings names"),
    "client": Area("client exnode", "coherence namespace quota sharing write_back", "data names"),
    "meta": Area("meta raft", "leases metadata_faults metadata_recovery metadata_rollback "
                 "namespace quota restart", "core names recovery retention"),
    "depot": Area("depot rpc", "depot_health depot_identity disk_exhaustion leases", "core data"),
    "migrator": Area("migrator meta_work meta_layout", "healing job_outcomes live_tiering "
                     "migration recursive_job rules space", "core jobs tiering"),
    "cli": Area("common", "administration cli invalid_input manuals operator_errors",
                "installation jobs operations"),
}


def list_commands(area: Area | None) -> list[list[str]]:
    core_count = len(os.sched_getaffinity(0))
    worker_count = (core_count + 2) // 3
    unit = ["ctest", "--test-dir", str(BIN_DIRECTORY.parent), "-j", str(worker_count),
            "--output-on-failure"]
    pytest = [sys.executable, "-m", "pytest", "-q", "-rfE", "--durations=3", "--dist=loadgroup",
              f"-n{worker_count}", "-m", "not upgrade and not scale",
              f"--time-budget={worker_count * WORKER_BUDGET_SECONDS}"]
    if area is None:
        return [unit, [*pytest, "tests/integration"], [*pytest, "tests/regressions"]]
    return [
        [*unit, "-R", "|".join(f"^{prefix}" for prefix in area.unit_prefixes.split())],
        pytest + [f"tests/integration/test_{name}.py" for name in area.integration_files.split()],
        pytest + [f"tests/regressions/{name}" for name in area.regression_directories.split()]]


def run_suite(command: list[str]) -> bool:
    """Print the output of `command` once it has ended, and return whether it succeeded."""
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                            errors="replace")
    print(result.stdout, flush=True)
    return result.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("area", nargs="?", choices=AREAS, help="default: all of them")
    with ThreadPoolExecutor() as executor:
        results = list(executor.map(run_suite, list_commands(AREAS.get(parser.parse_args().area))))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
