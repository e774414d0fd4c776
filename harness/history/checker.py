"""Checks the logs of all recorders, found below one directory, against every promise."""

import argparse
import math
import pickle
import sys
import tempfile
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from harness.history import PROMISES
from harness.history.check_access import check_access
from harness.history.check_cluster import CLUSTER_KINDS, REACTION_PROMISES, ClusterHistory
from harness.history.check_errors import ErrorModel
from harness.history.check_files import assign_saved_times, check_file
from harness.history.check_locks import check_locked_file
from harness.history.check_names import check_names, check_tree, check_working_directories
from harness.history.check_policy import check_policy
from harness.history.check_quota import check_quota
from harness.history.client import LOCK_RECORD_SIZES, NAME_TREES
from harness.history.log import Operation, Violation, read_operations
from harness.history.memory import check_memory, format_memory_table

PARTITION_COUNT = 64
WORKER_COUNT = 4
PRINTED_VIOLATION_COUNT = 5  # for each promise
# Errors that are answers, which the model of the file or group checks.
ANSWER_ERRORS = {"open": "ENOENT", "stat": "ENOENT", "lookup": "ENOENT", "unlink": "ENOENT",
                 "mkdir": "EEXIST", "lock": "EAGAIN", "move": "ENOENT"}


@dataclass
class Report:
    violations: list[Violation] = field(default_factory=list)
    success_counts: Counter[str] = field(default_factory=Counter)
    error_counts: Counter[str] = field(default_factory=Counter)
    fault_counts: Counter[str] = field(default_factory=Counter)
    # The slowest system call for each fault label, on mounts that the fault did not target.
    stalls: dict[str, Operation] = field(default_factory=dict)
    memory_table: list[str] = field(default_factory=list)
    longest_reactions: dict[str, float] = field(default_factory=dict)  # seconds, by kind
    rule_move_count: int = 0
    has_audit: bool = False

    def format_text(self) -> str:
        lines = [f"Succeeded: {dict(sorted(self.success_counts.items()))}",
                 f"Failed: {dict(sorted(self.error_counts.items()))}",
                 f"Files moved by rules: {self.rule_move_count}",
                 f"Longest reaction in seconds: {self.longest_reactions}",
                 f"Final audit: {'yes' if self.has_audit else 'no'}", "Longest stall by fault:"]
        lines += [f"  {stall.duration:7.3f} s  {label} x{self.fault_counts[label]} "
                  f"({stall.kind} at {stall.start:.3f})"
                  for label, stall in sorted(self.stalls.items())]
        lines += self.memory_table
        for promise, description in PROMISES.items():
            messages = [violation.message for violation in self.violations
                        if violation.promise == promise]
            lines.append(f"{f'{len(messages)} VIOLATIONS' if messages else 'ok'}  "
                         f"{promise}: {description}")
            lines += [f"- {message}" for message in messages[:PRINTED_VIOLATION_COUNT]]
        return "\n".join(lines)


def count_operations(operations: Iterable[Operation], errors: ErrorModel, allow_errors: bool,
                     report: Report) -> None:
    """Add the counts, stalls and disallowed errors of `operations`, all of one subject."""
    for operation in operations:
        # A directory of the tree can move between two listings.
        answer_kind = "move" if operation.subject == "tree" else operation.kind
        if operation.has_succeeded() or operation.error == ANSWER_ERRORS.get(answer_kind, ""):
            report.success_counts[operation.kind] += 1
        else:
            report.error_counts[f"{operation.kind}:{(operation.error or 'unfinished')[:40]}"] += 1
            if promise := REACTION_PROMISES.get(operation.kind):
                report.violations.append(Violation(promise, str(operation)))
            elif operation.values.get("final") or not (
                    allow_errors
                    or (operation.end < math.inf and errors.is_error_allowed(operation))):
                report.violations.append(Violation("availability", str(operation)))
        if operation.kind in (*CLUSTER_KINDS, "show") or operation.end == math.inf or (
                operation.values.get("blocking")):
            continue
        faults = errors.cluster.find_faults(operation.start, operation.end)
        if not any(operation.mount in fault.values["mounts"] for fault in faults):
            record_stall(report, faults[0].values["label"] if faults else "no fault", operation)


def record_stall(report: Report, label: str, operation: Operation) -> None:
    if operation.duration >= report.stalls.get(label, operation).duration:
        report.stalls[label] = operation


def check_subject(operations: list[Operation], cluster: ClusterHistory,
                  has_audit: bool) -> Iterator[Violation]:
    subject = operations[0].subject
    if subject in NAME_TREES:
        yield from check_names(operations)
    elif subject == "tree":
        yield from check_tree(operations)
    elif subject == "working":
        yield from check_working_directories(operations)
    elif subject in LOCK_RECORD_SIZES:
        yield from check_locked_file(operations, cluster)
    elif subject.startswith("access"):
        yield from check_access(operations)
    elif subject not in ("data", "quota"):
        yield from check_file(operations, has_audit)
        yield from check_policy(operations, cluster)


def check_partition(path: Path, cluster: ClusterHistory, allow_errors: bool,
                    has_audit: bool) -> Report:
    subjects: dict[str, list[Operation]] = defaultdict(list)
    with path.open("rb") as file:
        while file.peek(1):
            operation = pickle.load(file)
            subjects[operation.subject].append(operation)
    report = Report()
    for operations in subjects.values():
        assign_saved_times(operations, cluster.by_kind["kill"])
        errors = ErrorModel(operations, cluster)
        count_operations(operations, errors, allow_errors, report)
        for operation in operations:
            errors.apply_kernel_read_limits(operation)
        report.violations += check_subject(operations, cluster, has_audit)
    return report


def check_history(log_directory: Path, clock_skew: float = 0, allow_errors: bool = False) -> Report:
    """Partition the logs by subject on disk, so that memory holds a fraction of the history."""
    report = Report()
    cluster_operations = []
    with tempfile.TemporaryDirectory(prefix="exnode-history-") as directory:
        paths = [Path(directory, str(index)) for index in range(PARTITION_COUNT)]
        with ExitStack() as stack:
            files = [stack.enter_context(path.open("wb")) for path in paths]
            for log_path in sorted(log_directory.rglob("*.jsonl")):
                for operation in read_operations(log_path, clock_skew):
                    report.has_audit |= operation.kind == "list" and "final" in operation.values
                    if operation.kind in CLUSTER_KINDS:
                        cluster_operations.append(operation)
                    else:
                        index = zlib.crc32(operation.subject.encode()) % PARTITION_COUNT
                        pickle.dump(operation, files[index])
        cluster = ClusterHistory(cluster_operations, clock_skew)
        check = partial(check_partition, cluster=cluster, allow_errors=allow_errors,
                        has_audit=report.has_audit)
        with ProcessPoolExecutor(WORKER_COUNT) as pool:
            for part in pool.map(check, [path for path in paths if path.stat().st_size]):
                report.violations += part.violations
                report.success_counts += part.success_counts
                report.error_counts += part.error_counts
                for label, stall in part.stalls.items():
                    record_stall(report, label, stall)
    count_operations(cluster_operations, ErrorModel([], cluster), allow_errors, report)
    report.violations += [*cluster.find_violations(), *check_quota(cluster, allow_errors),
                          *check_memory(cluster.by_kind["memory"])]
    report.fault_counts.update(fault.values["label"] for fault in cluster.by_kind["fault"])
    report.memory_table = format_memory_table(cluster.by_kind["memory"])
    report.longest_reactions = {kind: round(max(wait.duration for wait in cluster.by_kind[kind]), 1)
                                for kind in REACTION_PROMISES if cluster.by_kind[kind]}
    report.rule_move_count = sum(rules.values.get("move_count", 0)
                                 for rules in cluster.by_kind["rules"])
    return report


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log_directory", type=Path)
    parser.add_argument("--clock-skew", type=float, default=0, metavar="SECONDS",
                        help="bound on the difference between any two recorders' clocks")
    parser.add_argument("--allow-errors", action="store_true",
                        help="for faults that were not logged: accept failed and unfinished "
                        "operations outside the final audit")
    arguments = parser.parse_args()
    report = check_history(arguments.log_directory, arguments.clock_skew, arguments.allow_errors)
    if not report.success_counts:
        parser.error(f"log_directory={arguments.log_directory} holds no successful operation")
    print(report.format_text())
    return 1 if report.violations else 0


if __name__ == "__main__":
    sys.exit(main())
