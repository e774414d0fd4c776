"""Checks the history of one file whose records are read and written only under locks.

An exclusive holder reads a record and then replaces it, so the writes of a record form a chain. A
fork in it shows a broken lock, a stale read or a commit after the loss of a lock, whatever the
clocks say.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import accumulate

from harness.history.check_cluster import ClusterHistory
from harness.history.check_files import get_visibility_promise
from harness.history.content import HOLE_ID
from harness.history.log import Operation, Violation

RELEASE_SECONDS = 5  # the kernel releases flock and OFD locks after close has returned
EVICTION_SECONDS = 100  # above four default lease periods


@dataclass
class Section:
    """A lock call that was not refused, and its handle's calls until the unlock or close."""

    lock: Operation
    calls: list[Operation] = field(default_factory=list)

    def get_last_held_time(self) -> float:
        """A write, or a read that the kernel serves, can succeed on an evicted mount."""
        return max((call.start for call in self.calls if call.has_succeeded() and (
            call.kind == "unlock" or call.values.get("method") == "pread")), default=-math.inf)

    def get_release_time(self, cluster: ClusterHistory) -> float:
        """Return a time after which the lock is certainly released."""
        last = self.calls[-1] if self.calls else self.lock
        if not last.has_succeeded() or last.kind not in ("unlock", "close"):
            return last.end + EVICTION_SECONDS
        if last.kind == "unlock" or self.lock.values["family"] == "fcntl":
            return last.end
        faults = cluster.find_faults(last.start, last.end + RELEASE_SECONDS)
        return max([last.end, *(fault.end for fault in faults)]) + RELEASE_SECONDS


def collect_sections(operations: list[Operation]) -> list[Section]:
    sections, current = [], {}
    for operation in sorted(operations, key=lambda operation: operation.id):
        handle = operation.values.get("handle")
        if operation.kind == "lock":
            if operation.error != "EAGAIN":
                current[handle] = Section(operation)
                sections.append(current[handle])
        elif handle in current:
            current[handle].calls.append(operation)
            if operation.kind in ("unlock", "close") and operation.has_succeeded():
                del current[handle]
    return sections


def get_locked_offset(lock: Operation) -> int:
    return 0 if lock.values["family"] == "flock" else int(lock.values["offset"])


def list_conflicting_keys(lock: Operation) -> list[tuple[int, str]]:
    modes = ("exclusive", "shared") if lock.values["mode"] == "exclusive" else ("exclusive",)
    return [(get_locked_offset(lock), mode) for mode in modes]


def check_exclusion(sections: list[Section]) -> Iterator[Violation]:
    longest: dict[tuple[int, str], Section] = {}  # the section that was held until the latest time
    for section in sorted(sections, key=lambda section: section.lock.end):
        lock, held_time = section.lock, section.get_last_held_time()
        if not lock.has_succeeded() or held_time <= lock.end:
            continue
        for key in list_conflicting_keys(lock):
            if key in longest and lock.end < longest[key].get_last_held_time():
                yield Violation("lock", f"{lock}\n  was granted during {longest[key].lock}\n  "
                                f"which was held until {longest[key].get_last_held_time():.6f}")
        key = get_locked_offset(lock), lock.values["mode"]
        longest[key] = max(section, longest.get(key, section), key=Section.get_last_held_time)


def check_refusals(sections: list[Section], refusals: list[Operation],
                   cluster: ClusterHistory) -> Iterator[Violation]:
    """A refusal needs a conflicting lock, or a stopped mount that may hold the delegation."""
    groups: dict[tuple[int, str], list[Section]] = defaultdict(list)
    for section in sorted(sections, key=lambda section: section.lock.start):
        groups[get_locked_offset(section.lock), section.lock.values["mode"]].append(section)
    release_times = {key: list(accumulate((section.get_release_time(cluster) for section in group),
                                          max, initial=-math.inf)) for key, group in groups.items()}
    for refusal in refusals:
        if not any(release_times[key][bisect_right(
                groups[key], refusal.end, key=lambda section: section.lock.start)] >= refusal.start
                for key in list_conflicting_keys(refusal) if key in groups) and not any(
                fault.values["mounts"] or fault.values["errors"] == "all"
                for fault in cluster.find_faults(refusal.start - EVICTION_SECONDS, refusal.end)):
            yield Violation("lock", f"no conflicting lock explains {refusal}")


def get_first_write_id(read: Operation) -> int:
    return int(read.values["runs"][0][2])


def check_record_read(read: Operation, writes: dict[int, Operation]) -> Violation | None:
    """A record is one whole write, unless a write of it has an unknown outcome."""
    runs, offset = read.values["runs"], read.values["offset"]
    seen = [writes.get(write_id) for _, _, write_id in runs if write_id != HOLE_ID]
    if not all(write and write.values["offset"] == offset and write.start < read.end
               for write in seen):
        return Violation("integrity", f"the record has bytes that were not written there: {read}")
    if "eof" in read.values or (len(runs) > 1 and all(
            write and write.saved < math.inf for write in seen)):
        return Violation("lock", f"the record is incomplete or torn in {read}")
    return None


def check_chains(sections: list[Section], operations: list[Operation]) -> Iterator[Violation]:
    writes = {write.id: write for write in operations if write.kind == "write"}
    reads = [read for read in operations if read.kind == "read" and read.has_succeeded()]
    yield from filter(None, (check_record_read(read, writes) for read in reads))
    reads = [read for read in reads if read.values["runs"]]
    # A mount sees its own bytes before they are committed.
    published_ids = {write.id for read in reads if (write := writes.get(get_first_write_id(read)))
                     and write.mount != read.mount}
    successors: dict[tuple[int, int], Operation] = {}  # by offset and replaced write ID
    for section in sections:
        current_id = None
        for call in section.calls:
            if call.kind == "read" and call.values.get("runs") and call.has_succeeded():
                if current_id not in (None, get_first_write_id(call)):
                    yield Violation("lock", f"write_id={current_id} changed under {section.lock}"
                                    f"\n  before {call}")
                current_id = get_first_write_id(call)
            elif call.kind == "write":
                if current_id is not None and (call.saved < math.inf or call.id in published_ids):
                    other = successors.setdefault((call.values["offset"], current_id), call)
                    if other is not call:
                        yield Violation("lock", f"write_id={current_id} was replaced by both\n  "
                                        f"{other}\n  {call}")
                current_id = call.id
    for read in reads:
        successor = successors.get((read.values["offset"], get_first_write_id(read)))
        if successor and successor.saved < math.inf and successor.end < read.start:
            yield Violation(get_visibility_promise(read), f"{read}\n  misses {successor}")


def check_locked_file(operations: list[Operation], cluster: ClusterHistory) -> Iterator[Violation]:
    """Check all operations on one path, for which assign_saved_times has run."""
    sections = collect_sections(operations)
    yield from check_exclusion(sections)
    yield from check_refusals(sections, [lock for lock in operations if lock.kind == "lock"
                                         and lock.error == "EAGAIN"], cluster)
    yield from check_chains(sections, operations)
