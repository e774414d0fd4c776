"""Keeps migrating a directory tree between the three default policies.

Beside an outside test suite, run `python3 -m harness.migration_loop DIRECTORY` and interrupt it.
"""

import argparse
import itertools
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import migrate_paths

POLICIES = ["capacity", "archive", "mirror"]


@dataclass
class MigrationTotals:
    pass_count: int = 0
    file_count: int = 0
    byte_count: int = 0


@contextmanager
def keep_migrating(directory: Path, pass_timeout: float = 240) -> Iterator[MigrationTotals]:
    """Migrate `directory` until the block ends. Raises at that point if any pass failed."""
    should_stop = threading.Event()
    totals = MigrationTotals()

    def migrate_repeatedly() -> None:
        for policy in itertools.cycle(POLICIES):
            result = migrate_paths(policy, directory, timeout=pass_timeout)
            totals.pass_count += 1
            totals.file_count += result["files"]
            totals.byte_count += result["bytes"]
            if should_stop.is_set():
                return

    with ThreadPoolExecutor(1) as executor:
        migration = executor.submit(migrate_repeatedly)
        try:
            yield totals
        finally:
            should_stop.set()
        migration.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    stop_signals = {signal.SIGINT, signal.SIGTERM}
    signal.pthread_sigmask(signal.SIG_BLOCK, stop_signals)
    with keep_migrating(directory) as totals:
        signal.sigwait(stop_signals)
    print(totals)


if __name__ == "__main__":
    main()
