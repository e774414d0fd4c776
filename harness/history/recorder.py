"""Records a history through one mount. Run one for each mount, on any machine, as root.

Exactly one recorder of a cluster takes --migrate, which replaces the cluster's rules and sets a
quota for user 3000. When all have ended, and after any restart, run one with --audit, then collect
the log directories for harness.history.checker.
"""

import argparse
import itertools
import multiprocessing
import os
import signal
import socket
import sys
import time
from contextlib import suppress
from dataclasses import replace
from multiprocessing.synchronize import Event
from pathlib import Path

from harness.history.access_workload import AccessClient
from harness.history.client import (LOCK_RECORD_COUNT, LOCK_RECORD_SIZES, NAME_DIRECTORY_COUNT,
                                    NAME_TREES, QUOTA_PERMANENT_FILE_SIZE, QUOTA_USER,
                                    TREE_DIRECTORIES, WORKING_NAMES, WORKING_PARENTS, Client,
                                    Options)
from harness.history.control import AuditClient, FsckClient, MigrationClient
from harness.history.copy_workload import CopyClient
from harness.history.handle_workloads import KilledCallerClient, OldHandleClient
from harness.history.lock_workload import LockClient
from harness.history.mapping_workload import MappingClient
from harness.history.name_workloads import (NameClient, QuietNameClient, TreeClient,
                                            WorkingDirectoryClient)
from harness.history.overlap_workload import OverlapClient
from harness.history.quota_workloads import QuotaClient, QuotaFileClient
from harness.history.recovery_workload import RecoveryClient
from harness.history.signal_workloads import SignalledFileClient, SignalledNameClient
from harness.history.size_workload import SizeClient
from harness.history.workloads import FileClient, StreamClient
from harness.kernel import HAS_SHARED_MAPPINGS


def run_client(client_type: type[Client], options: Options, stop: Event) -> None:
    client_type(options).run_until_stopped(stop)


def create_tree(root: Path) -> None:
    """All recorders run this at once."""
    for name in ("data", "staging", "locks", "access", "quota", *(
            f"{tree}/{index}" for tree in NAME_TREES for index in range(NAME_DIRECTORY_COUNT))):
        (root / name).mkdir(parents=True, exist_ok=True)
    for parent, name in itertools.product(WORKING_PARENTS, WORKING_NAMES):
        (root / parent / name / "child").mkdir(parents=True, exist_ok=True)
    for path, record_size in LOCK_RECORD_SIZES.items():
        with open(root / path, "ab") as file:
            os.posix_fallocate(file.fileno(), 0, LOCK_RECORD_COUNT * record_size)
    with suppress(FileExistsError):
        (root / "tree").mkdir()
        for name in TREE_DIRECTORIES:
            (root / "tree" / name).mkdir()


def create_permanent_quota_file(root: Path) -> None:
    path = root / "quota/quota-permanent"
    if not path.exists():
        path.write_bytes(b"q" * QUOTA_PERMANENT_FILE_SIZE)
        os.chown(path, QUOTA_USER, QUOTA_USER)


def record_history(options: Options, client_count: int, migrate: bool,
                   uses_snapshots: bool) -> bool:
    """Run the clients until the deadline or SIGTERM; return whether all ended normally."""
    create_tree(options.root)
    rate = options.operations_per_second
    plan: list[tuple[type[Client], float]] = [(FileClient, rate)] * client_count
    plan += [(NameClient, rate), *([(MigrationClient, 3), (FsckClient, 0.5)] if migrate else []),
             (QuietNameClient, rate), (TreeClient, rate / 4), (StreamClient, rate / 50),
             *[(LockClient, rate / 8)] * 2, (AccessClient, rate), (QuotaFileClient, rate / 4),
             (SizeClient, rate), (WorkingDirectoryClient, rate / 4)]
    if migrate:
        create_permanent_quota_file(options.root)
        plan += [(QuotaClient, rate), (CopyClient, 2)]
    plan += [(SignalledFileClient, rate / 2), (SignalledNameClient, rate / 4),
             (KilledCallerClient, rate / 20), (OldHandleClient, rate / 10),
             *[(MappingClient, rate / 10)] * HAS_SHARED_MAPPINGS, (OverlapClient, rate / 10),
             *[(RecoveryClient, 2)] * uses_snapshots]
    stop = multiprocessing.Event()
    processes = [
        multiprocessing.Process(target=run_client, args=(client_type, replace(
            options, seed=f"{options.seed}/{options.mount}/{index}", operations_per_second=rate),
            stop))
        for index, (client_type, rate) in enumerate(plan)]
    for process in processes:
        process.start()
    # SIGTERM would end a client within its current system call.
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    for process in processes:
        process.join()
    return all(process.exitcode == 0 for process in processes)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mount_point", type=Path)
    parser.add_argument("log_directory", type=Path, help="outside the file system under test")
    parser.add_argument("--name", help="of the mount, unique in the cluster; default: HOST:PATH")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--seed", default="1")
    parser.add_argument("--clients", type=int, default=2, help="processes on the shared files")
    parser.add_argument("--rate", type=float, default=40, help="steps per second and process")
    parser.add_argument("--epoch-seconds", type=float, default=20,
                        help="how long a set of files is written; the same for all recorders")
    parser.add_argument("--migrate", action="store_true",
                        help="also change policies, rules and a quota, and delete old files")
    parser.add_argument("--snapshots", action="store_true",
                        help="also use snapshots and the trash; on at most one recorder")
    parser.add_argument("--audit", action="store_true", help="only read everything once")
    parser.add_argument("--lease-period", type=float, metavar="SECONDS",
                        help="with --audit: first clear the rules, and check that orphans go "
                        "within this time")
    arguments = parser.parse_args()
    os.umask(0o022)
    options = Options(
        root=arguments.mount_point.absolute() / "history", log_directory=arguments.log_directory,
        mount=arguments.name or f"{socket.gethostname()}:{arguments.mount_point}",
        seed=arguments.seed, deadline=time.time() + arguments.seconds,
        epoch_seconds=arguments.epoch_seconds, operations_per_second=arguments.rate)
    if not arguments.audit:
        return int(not record_history(options, arguments.clients, arguments.migrate,
                                      arguments.snapshots))
    auditor = AuditClient(options, final=True)
    if arguments.lease_period:
        auditor.clear_rules()
        auditor.wait_for_reclamation(arguments.lease_period)
    auditor.audit_tree()
    return 0


if __name__ == "__main__":
    sys.exit(main())
