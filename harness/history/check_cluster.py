"""Checks fsck reports and processes against the faults.

Whoever injects faults logs these operations:
    fault    from injection until the cluster has healed, with `label`; `mounts`, the names of the
             mounts that may fail; `errors`, what may fail elsewhere: "none", "writes" or "all";
             `destroys_fragments`; `destroyed_disk_count`, which is 1 if absent; and
             `delays_metadata`, which is true if absent
    kill     from before SIGKILL, or a mount's power loss, until the process has exited
    outage   strictly within a time in which no erasure-coded policy can be met
    exit     a process ended by itself
"""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator

from harness.history.log import Operation, Violation

POLICY_KINDS = ("migrate", "policy set", "policy attribute", "policy unset", "job")
# Waits for the cluster's reaction to a fault, and the promise that a timeout breaks.
REACTION_PROMISES = {"recover": "availability", "detect": "health", "rebuild": "health",
                     "resume": "space"}
CLUSTER_KINDS = ("fault", "kill", "outage", "exit", "memory", "fsck", "reclaim", "verify", "cancel",
                 "rules", "quota", "grow", "account", "restore", "change_immutable", *POLICY_KINDS,
                 *REACTION_PROMISES)


class ClusterHistory:
    def __init__(self, operations: list[Operation], clock_skew: float) -> None:
        self.clock_skew = clock_skew
        self.by_kind: dict[str, list[Operation]] = defaultdict(list)
        self.policy_changes: dict[str, list[Operation]] = defaultdict(list)  # by path
        for operation in sorted(operations, key=lambda operation: operation.start):
            self.by_kind[operation.kind].append(operation)
            if operation.kind in POLICY_KINDS:
                self.policy_changes[operation.subject].append(operation)
        self.fault_starts = [fault.start for fault in self.by_kind["fault"]]
        self.fault_ends = [-math.inf]  # fault_ends[count]: latest end of the first `count` faults
        for fault in self.by_kind["fault"]:
            self.fault_ends.append(max(self.fault_ends[-1], fault.end))

    def find_faults(self, start: float, end: float) -> list[Operation]:
        first = max(0, bisect_right(self.fault_ends, start) - 1)
        return [fault for fault in self.by_kind["fault"][first:bisect_right(self.fault_starts, end)]
                if fault.overlaps_interval(start, end)]

    def find_mount_faults(self, mount: str, start: float, end: float) -> list[Operation]:
        return [fault for fault in self.find_faults(start, end)
                if mount in fault.values["mounts"] or fault.values["errors"] == "all"]

    def is_mount_affected(self, mount: str, start: float, end: float) -> bool:
        return bool(self.find_mount_faults(mount, start, end))

    def find_violations(self) -> Iterator[Violation]:
        for fsck in filter(Operation.has_succeeded, self.by_kind["fsck"]):
            yield from self.check_fsck(fsck)
        for reclaim in self.by_kind["reclaim"]:
            if reclaim.values.get("orphans"):
                yield Violation("P5", f"orphans remain after one lease period: {reclaim}")
        for process_exit in self.by_kind["exit"]:
            yield Violation("process", f"{process_exit}\n{process_exit.values.get('log', '')}")
        for verification in self.by_kind["verify"]:
            if verification.values["damaged_files"]:
                yield Violation("P1", f"files changed while their tier was full: {verification}")
        for restore in self.by_kind["restore"]:
            yield from (Violation(promise, f"the restored files differ: {restore}")
                        for promise in ("P7", "P8") if restore.values.get(promise) is False)
        for change in self.by_kind["change_immutable"]:
            if change.values.get("has_changed"):
                yield Violation("P7", f"an immutable file has changed: {change}")
        for job in filter(Operation.has_succeeded, self.by_kind["cancel"]):
            state = job.values["state"]
            if state == "running" or (state != "cancelled" and not job.values.get("had_ended")):
                yield Violation("policy", f"a job has another state after its cancellation: {job}")

    def check_fsck(self, fsck: Operation) -> Iterator[Violation]:
        report, faults = fsck.values["output"], self.find_faults(fsck.start, fsck.end)
        if report["namespace_errors"]:
            yield Violation("namespace", f"{fsck}: {report}")
        # A disk holds at most one fragment of a segment.
        disk_count = sum(fault.values.get("destroyed_disk_count", 1) for fault in faults
                         if fault.values["destroys_fragments"])
        if report["missing_allocations"] > disk_count * report.get("degraded_segments", 1):
            yield Violation("P5", f"more allocations are missing than {disk_count} lost disks "
                            f"explain: {fsck} {report}")
        # fsck counts as lost what its own mount cannot reach.
        if report.get("lost_segments") and not any(
                fault.values["errors"] == "all"
                or (fsck.mount in fault.values["mounts"] and report["unreachable_depots"])
                for fault in faults):
            yield Violation("P1", f"segments are unreadable: {fsck} {report}")
