"""Checks layouts, fsck reports, errors and processes against the migrations and the faults.

Whoever injects faults logs these operations:
    fault    from injection until the cluster has healed, with `label`; `mounts`, the names of the
             mounts that may fail; `errors`, what may fail elsewhere: "none", "writes" or "all";
             and `destroys_fragments`
    kill     from before SIGKILL until the process has exited
    outage   strictly within a time in which no erasure-coded policy can be met
    exit     a process ended by itself
    memory   `bytes` of anonymous memory for each "NAME/PID"
"""

import math
import statistics
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator

from harness.history.log import Operation, Violation

CLUSTER_KINDS = ("fault", "kill", "outage", "exit", "memory", "migrate", "fsck", "reclaim",
                 "recover")
# The calls that store bytes, or that save them first and report their loss.
WRITE_KINDS = ("write", "append", "truncate", "punch", "fsync", "close", "lock", "unlock", "create")
KERNEL_READ_METHODS = ("sendfile", "mmap", "aio", "copy_file_range")
# The policies of `exnode cluster up`: data count, parity count, tier.
LAYOUTS = {"mirror": (1, 2, "ssd"), "capacity": (6, 3, "capacity"), "archive": (10, 4, "archive")}
STAGING_TIER = "ssd"  # each staged copy is on this tier or on the policy's own
MIN_MEMORY_TREND_SECONDS = 1200
MEMORY_GROWTH_FACTOR = 1.25
MEMORY_GROWTH_BYTES = 16 << 20


class ClusterHistory:
    def __init__(self, operations: list[Operation], clock_skew: float) -> None:
        self.clock_skew = clock_skew
        self.by_kind: dict[str, list[Operation]] = defaultdict(list)
        for operation in sorted(operations, key=lambda operation: operation.start):
            self.by_kind[operation.kind].append(operation)
        self.fault_starts = [fault.start for fault in self.by_kind["fault"]]
        self.fault_ends = [-math.inf]  # fault_ends[count]: latest end of the first `count` faults
        for fault in self.by_kind["fault"]:
            self.fault_ends.append(max(self.fault_ends[-1], fault.end))

    def find_faults(self, start: float, end: float) -> list[Operation]:
        first = max(0, bisect_right(self.fault_ends, start) - 1)
        return [fault for fault in self.by_kind["fault"][first:bisect_right(self.fault_starts, end)]
                if fault.overlaps_interval(start, end)]

    def is_error_allowed(self, operation: Operation, open_time: float) -> bool:
        """`open_time` is when the operation's handle was opened, since errors stay with it."""
        is_write = (operation.kind in WRITE_KINDS
                    or operation.values.get("method") == "copy_file_range")
        return self.is_mount_affected(operation.mount, open_time, operation.end) or (
            is_write and any(fault.values["errors"] == "writes"
                             for fault in self.find_faults(open_time, operation.end)))

    def is_mount_affected(self, mount: str, start: float, end: float) -> bool:
        return any(mount in fault.values["mounts"] or fault.values["errors"] == "all"
                   for fault in self.find_faults(start, end))

    def apply_kernel_read_limits(self, operations: list[Operation]) -> None:
        """Set `may_be_stale` on the reads that the kernel serves for a stopped or cut-off mount,
        or through a handle whose mount process has died. Remove `eof` from an mmap read that can
        also have ended at an allowed error."""
        open_times = {call.id: call.start for call in operations if call.kind == "open"}
        for read in operations:
            if read.kind != "read" or read.values.get("method") not in KERNEL_READ_METHODS:
                continue
            open_time = open_times.get(read.values["handle"], read.start)
            read.values["may_be_stale"] = (
                self.is_mount_affected(read.mount, read.start, read.end)
                or any(death.subject == read.mount and death.overlaps_interval(open_time, read.end)
                       for death in self.by_kind["kill"]))
            if read.values["method"] == "mmap" and self.is_error_allowed(read, open_time):
                read.values.pop("eof", None)

    def find_migrations(self, path: str) -> list[Operation]:
        return [migration for migration in self.by_kind["migrate"]
                if migration.subject in ("", path.rsplit("/", 1)[0])]

    def check_policy(self, operations: list[Operation]) -> Iterator[Violation]:
        """Check the shows and appends of one file, for which assign_saved_times has run."""
        migrations = self.find_migrations(operations[0].subject)
        for operation in operations:
            if operation.kind == "show" and operation.has_succeeded():
                yield from check_layout(operation)
                yield from check_migration_result(operation, migrations, operations)
            elif operation.kind == "append" and any(
                    outage.start + self.clock_skew < operation.start
                    and operation.saved < outage.start + outage.duration < math.inf
                    for outage in self.by_kind["outage"]):
                policies = {migration.values["policy"] for migration in select_migrations(
                    migrations, operation.start, operation.saved)}
                if policies and "mirror" not in policies:
                    yield Violation("P4", f"{policies} could not be met, but {operation}")

    def find_violations(self) -> Iterator[Violation]:
        for fsck in filter(Operation.has_succeeded, self.by_kind["fsck"]):
            yield from self.check_fsck(fsck)
        for reclaim in self.by_kind["reclaim"]:
            if reclaim.values.get("orphans"):
                yield Violation("P5", f"orphans remain after one lease period: {reclaim}")
        for process_exit in self.by_kind["exit"]:
            yield Violation("process", f"{process_exit}\n{process_exit.values.get('log', '')}")
        for process, (before, after) in self.compute_memory_trends().items():
            if after > before * MEMORY_GROWTH_FACTOR + MEMORY_GROWTH_BYTES:
                yield Violation("process", f"{process} grew from {before} to {after} bytes")

    def check_fsck(self, fsck: Operation) -> Iterator[Violation]:
        report, faults = fsck.values["output"], self.find_faults(fsck.start, fsck.end)
        if report["namespace_errors"]:
            yield Violation("namespace", f"{fsck}: {report}")
        if report["missing_allocations"] and not any(
                fault.values["destroys_fragments"] for fault in faults):
            yield Violation("P5", f"allocations are missing, but no disk was lost: {fsck} {report}")
        # fsck counts as lost what its own mount cannot reach.
        if report.get("lost_segments") and not any(
                fault.values["errors"] == "all"
                or (fsck.mount in fault.values["mounts"] and report["unreachable_depots"])
                for fault in faults):
            yield Violation("P1", f"segments are unreadable: {fsck} {report}")

    def compute_memory_trends(self) -> dict[str, tuple[int, int]]:
        """Return the median memory in the second and last quarter of each long-lived process."""
        series: dict[str, list[tuple[float, int]]] = defaultdict(list)
        for sample in self.by_kind["memory"]:
            for process, size in sample.values["bytes"].items():
                series[process].append((sample.start, size))
        trends = {}
        for process, samples in series.items():
            if samples[-1][0] - samples[0][0] >= MIN_MEMORY_TREND_SECONDS:
                sizes, quarter = [size for _, size in samples], max(1, len(samples) // 4)
                trends[process] = (statistics.median_low(sizes[quarter:2 * quarter]),
                                   statistics.median_low(sizes[-quarter:]))
        return trends


def select_migrations(migrations: list[Operation], start: float, end: float) -> list[Operation]:
    """Return the migrations whose policy can be a file's between `start` and `end`: the last that
    succeeded before, and all later ones. Return none if none had succeeded."""
    for index in reversed(range(len(migrations))):
        if migrations[index].has_succeeded() and migrations[index].end < start:
            return [migration for migration in migrations[index:] if migration.start < end]
    return []


def classify_segment(data_count: int, parity_count: int,
                     fragments: list[list[str]]) -> tuple[str, bool] | None:
    """Return the policy that a segment conforms to and whether it is staged, or None."""
    depots, tiers, rooms = (Counter(column) for column in zip(*fragments))
    if not len(depots) == len(fragments) == data_count + parity_count:
        return None
    for policy, layout in LAYOUTS.items():
        is_staged = (data_count, parity_count, *tiers) != layout
        if is_staged and ((data_count, parity_count) != (1, layout[1])
                          or not tiers.keys() <= {STAGING_TIER, layout[2]}):
            continue
        if policy != "archive" or max(rooms.values()) <= (len(fragments) + 1) // 2:
            return policy, is_staged
    return None


def check_layout(show: Operation) -> Iterator[Violation]:
    exnode = show.values["output"]
    classes = {segment[0]: classify_segment(*segment[1:]) for segment in exnode["segments"]}
    previous_end = 0
    for offset, length, segment_id in exnode["extents"]:
        segment_class = classes.get(segment_id)
        if offset < previous_end or length <= 0:
            yield Violation("integrity", f"extents overlap at offset={offset} in {show}")
        elif not segment_class or (exnode["compliant"] and segment_class[0] != exnode["policy"]):
            segments = [segment for segment in exnode["segments"] if segment[0] == segment_id]
            yield Violation("P4", f"{segments} does not match policy={exnode['policy']} with "
                            f"compliant={exnode['compliant']} in {show}")
            return
        previous_end = offset + length


def check_migration_result(show: Operation, migrations: list[Operation],
                           operations: list[Operation]) -> Iterator[Violation]:
    """After `migrate --wait`, a file complies, and only bytes saved since the call are staged."""
    candidates = select_migrations(migrations, show.start, show.end)
    if len(candidates) != 1:
        return
    migration, exnode = candidates[0], show.values["output"]
    if exnode["policy"] != migration.values["policy"] or not exnode["compliant"]:
        yield Violation("P4", f"{show} has policy={exnode['policy']} and "
                        f"compliant={exnode['compliant']} after {migration}")
    elif any(classify_segment(*segment[1:]) == (exnode["policy"], True)
             for segment in exnode["segments"]) and not any(
            write.kind in ("write", "append") and write.saved >= migration.start
            and write.start < show.end for write in operations):
        yield Violation("P4", f"{show} has staged bytes that were saved before {migration}")
