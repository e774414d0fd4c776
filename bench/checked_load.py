"""Checked jobs on files that migrate all the time: the load under which faults are injected."""

import itertools
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from bench.jobs import Workload
from harness.cluster import Json, migrate_paths

LIGHT_RATES = {"read": 60.0, "rewrite": 20.0, "append": 20.0, "create": 10.0, "stat": 40.0,
               "rename": 5.0, "list": 2.0}


@dataclass
class CheckedLoad:
    workload: Workload
    migration_count: int = 0
    latencies: Json = field(default_factory=dict)  # Of Workload.stop_jobs; set at the end.


@contextmanager
def run_checked_load(mounts: Sequence[Path], policies: Sequence[str] = ("capacity", "mirror"),
                     rates: dict[str, float] = LIGHT_RATES, file_count: int = 32,
                     total_bytes: int = 24 << 20) -> Iterator[CheckedLoad]:
    """Run the load in the directory "load", migrating it to each of `policies` in turn.

    At the end, raise if an operation or a migration failed, or if any byte is wrong.
    """
    stop = threading.Event()
    with Workload([mount / "load" for mount in mounts]) as workload:
        load = CheckedLoad(workload)

        def migrate_repeatedly() -> None:
            for policy in itertools.cycle(policies):
                migrate_paths(policy, workload.roots[0], timeout=120)
                load.migration_count += 1
                if stop.wait(0.2):
                    return

        workload.write_files(file_count, total_bytes, seed=1)
        workload.start_jobs(rates)
        with ThreadPoolExecutor(1) as executor:
            migration = executor.submit(migrate_repeatedly)
            try:
                yield load
            finally:
                stop.set()
            load.latencies = workload.stop_jobs()
            migration.result()
        workload.verify_files()
