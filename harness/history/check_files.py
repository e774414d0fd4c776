"""Checks the history of one shared file.

A write or punched hole takes effect at some time between its invocation and the next successful
fsync, close or unlock of its handle, or fsync of another handle on its mount. Without one, it may
take effect at any later time, wholly, in part or never; but a handle that wrote or read its bytes
gets an error before it reads older ones. Any other mutation takes effect before it returns, or, if
it fails, at any later time or never. A write whose process has exited replaces no later mutation.
"""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import chain, takewhile

from harness.history.client import is_append_file
from harness.history.content import HOLE_ID
from harness.history.log import Operation, Violation

# A rewrite stores the bytes that an append file already has at that offset.
BUFFERED_KINDS = ("write", "append", "punch", "rewrite")
CONTENT_KINDS = (*BUFFERED_KINDS, "truncate")
SYNC_KINDS = ("fsync", "close", "unlock")
OBSERVATION_KINDS = ("read", "stat", "seek")
UNKNOWN = object()
# For each kind of mutation: the value that it sets, and that value in a new file.
ATTRIBUTES: dict[str, tuple[str, object]] = {
    "chmod": ("mode", 0o600), "chown": ("owner", [0, 0]), "setxattr": ("xattr", None),
    "utime": ("atime", UNKNOWN), "setacl": ("reader", None)}
MAX_OFFSET = 1 << 63


def assign_saved_times(operations: list[Operation], kills: list[Operation]) -> None:
    """Set `saved` on each mutation. A handle belongs to one client, whose IDs ascend."""
    pending: dict[int, list[Operation]] = defaultdict(list)
    for operation in sorted(operations, key=lambda operation: operation.id):
        handle = operation.values.get("handle", 0)
        if not operation.has_succeeded():
            if operation.kind in (*CONTENT_KINDS, *SYNC_KINDS):
                pending.pop(handle, None)
        elif operation.kind in BUFFERED_KINDS:
            pending[handle].append(operation)
            if operation.values.get("synchronous"):  # O_SYNC, or a store followed by msync
                pending[handle].pop().saved = operation.end
        elif operation.kind in SYNC_KINDS:
            for mutation in pending.pop(handle, []):
                mutation.saved = operation.end
        elif operation.kind in ("open", "truncate", "invalid append", "unlink", *ATTRIBUTES):
            operation.saved = operation.end
    apply_syncs_of_other_handles(operations, kills)


def apply_syncs_of_other_handles(operations: list[Operation], kills: list[Operation]) -> None:
    """A successful fsync saves each earlier write of its mount process, unless a call that can have
    reported the loss of that write failed in between.

    A successor can reuse the mount ID if the clients died too, so `kills` also separate processes.
    """
    processes = {call.id: (call.mount, call.values.get("mount_id"), sum(
        kill.subject == call.mount and kill.end < call.start for kill in kills))
        for call in operations if call.kind == "open"}
    groups: dict[tuple[str, int | None, int], list[Operation]] = defaultdict(list)
    for call in sorted(operations, key=lambda call: call.start):
        if call.values.get("handle") in processes:
            groups[processes[call.values["handle"]]].append(call)
    for calls in groups.values():
        fsyncs = [call for call in calls if call.kind == "fsync" and call.has_succeeded()]
        failures = [call for call in calls if not call.has_succeeded()]
        for write in calls:
            if write.kind not in BUFFERED_KINDS:
                continue
            index = bisect_right(fsyncs, write.end, key=lambda fsync: fsync.start)
            if index < len(fsyncs) and fsyncs[index].end < write.saved and not any(
                    call.overlaps_interval(write.start, fsyncs[index].end) for call in failures):
                write.saved = fsyncs[index].end


def find_first_errors(operations: list[Operation]) -> dict[int, float]:
    """Return the ID of the first failed call of each handle; it is infinite by default."""
    first_ids: dict[int, float] = defaultdict(lambda: math.inf)
    for call in operations:
        if "handle" in call.values and (call.error or call.values.get("has_page_fault")):
            first_ids[call.values["handle"]] = min(first_ids[call.values["handle"]], call.id)
    return first_ids


def is_ordered_before(earlier: Operation, later: Operation) -> bool:
    """Return whether mutation `earlier` certainly took effect before saved mutation `later`."""
    return earlier.saved < later.start or (
        earlier.mount == later.mount and earlier.saved < math.inf and earlier.end < later.start)


def has_exited_before(write: Operation, later: Operation) -> bool:
    """Return whether `write` came from a child process that was reaped before `later` started."""
    return write.kind == "write" and "kill_delay" in write.values and write.end < later.start


def get_range(mutation: Operation) -> tuple[int, int]:
    """Return the bytes that a write, punch or truncate replaces."""
    if mutation.kind == "truncate":
        return mutation.values["size"], MAX_OFFSET
    return mutation.values["offset"], mutation.values["offset"] + mutation.values["length"]


def get_minimum_size(mutation: Operation) -> int:
    """Return the size that a write or truncate leaves, if the file was no larger."""
    begin, end = get_range(mutation)
    return begin if mutation.kind == "truncate" else end


def get_visibility_promise(observation: Operation) -> str:
    return "P1" if observation.values.get("final") else "P2"


@dataclass(frozen=True, slots=True)
class Barrier:
    """Proof that older mutations of a range are superseded: a saved mutation, or a read that
    returned `mutation` after it was saved, which decides the order of concurrent writes."""

    confirmation: Operation
    mutation: Operation

    def supersedes_mutation(self, mutation: Operation) -> bool:
        return mutation is not self.mutation and (
            mutation.saved < self.confirmation.start or is_ordered_before(mutation, self.mutation)
            or has_exited_before(mutation, self.mutation))


class BarrierMap:
    """The barrier with the latest confirmation for each byte range."""

    def __init__(self) -> None:
        self.offsets = [0]
        self.barriers: list[Barrier | None] = [None]

    def split_range(self, offset: int) -> int:
        index = bisect_left(self.offsets, offset)
        if index == len(self.offsets) or self.offsets[index] != offset:
            self.offsets.insert(index, offset)
            self.barriers.insert(index, self.barriers[index - 1])
        return index

    def add_barrier(self, begin: int, end: int, barrier: Barrier) -> None:
        first, last = self.split_range(begin), self.split_range(end)
        for index in reversed(range(first, last)):
            old = self.barriers[index]
            if old is None or old.confirmation.start < barrier.confirmation.start:
                self.barriers[index] = barrier
            if index + 1 < last and self.barriers[index + 1] is self.barriers[index]:
                del self.offsets[index + 1], self.barriers[index + 1]
                last -= 1

    def find_barriers(self, begin: int, end: int) -> Iterator[tuple[int, Barrier]]:
        """Yield each barrier in [begin, end) with the first offset at which it applies."""
        for index in range(bisect_right(self.offsets, begin) - 1, bisect_left(self.offsets, end)):
            if barrier := self.barriers[index]:
                yield max(begin, self.offsets[index]), barrier


class BlockFileChecker:
    """Replays barriers in the order in which they were established, and checks each read and
    stat against those that were established before it started.

    A punched hole replaces bytes but keeps the size, so one instance checks only the sizes, without
    the punches, and another only the bytes.
    """

    def __init__(self, operations: list[Operation], checks_size: bool) -> None:
        self.checks_size = checks_size
        self.operations = operations = [operation for operation in operations
                                        if not (checks_size and operation.kind == "punch")]
        self.writes = {write.id: write for write in operations if write.kind == "write"}
        self.erasures = [operation for operation in operations
                         if operation.kind in ("truncate", "punch")]
        self.mutations_by_size: dict[int, list[Operation]] = defaultdict(list)
        for mutation in (*self.writes.values(), *self.erasures):
            self.mutations_by_size[get_minimum_size(mutation)].append(mutation)
        self.saved_mutations: list[Operation] = []  # those replayed so far, in that order
        self.shared_map = BarrierMap()
        self.local_maps: dict[str, BarrierMap] = defaultdict(BarrierMap)
        # The writes that a handle wrote or read and that were never saved.
        self.handle_maps: dict[int, BarrierMap] = defaultdict(BarrierMap)
        self.first_error_ids = find_first_errors(operations)

    def add_unsaved_barrier(self, call: Operation, begin: int, end: int, write: Operation) -> None:
        if (write.saved == math.inf and write.has_succeeded() and write.mount == call.mount
                and write.end <= call.end and "handle" in call.values):
            self.handle_maps[call.values["handle"]].add_barrier(begin, end, Barrier(write, write))

    def find_violations(self) -> Iterator[Violation]:
        events: list[tuple[float, str, Operation]] = []
        for operation in self.operations:
            if operation.kind in CONTENT_KINDS and operation.saved < math.inf:
                events += [(operation.saved, "saved", operation),
                           (operation.end, "returned", operation)]
            elif operation.kind == "write":
                events.append((operation.end, "unsaved", operation))
            elif operation.kind in OBSERVATION_KINDS and operation.has_succeeded():
                events += [(operation.start, "check", operation),
                           (operation.end, "observed", operation)]
        for _, action, operation in sorted(events, key=lambda event: event[:2]):
            if action == "check":
                yield from self.check_observation(operation)
            elif action == "observed":
                for begin, end, write_id in operation.values.get("runs", ()):
                    if (write := self.writes.get(write_id)) and write.saved < operation.start:
                        self.shared_map.add_barrier(begin, end, Barrier(operation, write))
                    elif write:
                        self.add_unsaved_barrier(operation, begin, end, write)
            elif action == "unsaved":
                self.add_unsaved_barrier(operation, *get_range(operation), operation)
            elif action == "saved":
                self.saved_mutations.append(operation)
                self.shared_map.add_barrier(*get_range(operation), Barrier(operation, operation))
            else:
                self.local_maps[operation.mount].add_barrier(*get_range(operation),
                                                             Barrier(operation, operation))

    def check_observation(self, observation: Operation) -> Iterator[Violation]:
        runs = observation.values.get("runs", ())
        if self.checks_size:
            size = observation.values.get("eof", observation.values.get("size"))
            runs = [] if size is None else [(size, MAX_OFFSET, HOLE_ID)]
        for begin, end, write_id in runs:
            write = self.writes.get(write_id)
            if write_id != HOLE_ID and not (
                    write and write.start < observation.end
                    and get_range(write)[0] <= begin and end <= get_range(write)[1]):
                yield Violation("integrity", f"[{begin}, {end}) has write_id={write_id}, which "
                                f"was not written there: {observation}")
                return
            if violation := self.check_run(observation, begin, end, write):
                yield violation
                return
        if self.checks_size and "size" in observation.values and not self.is_size_possible(
                observation):
            yield Violation(get_visibility_promise(observation),
                            f"no current mutation explains the size of {observation}")

    def check_run(self, observation: Operation, begin: int, end: int,
                  write: Operation | None) -> Violation | None:
        """Check that `write`, or a hole if it is None, can be current in [begin, end)."""
        maps = [(self.shared_map, get_visibility_promise(observation)),
                (self.local_maps[observation.mount], "local-order")]
        handle = observation.values.get("handle", 0)
        if handle in self.handle_maps and observation.id < self.first_error_ids[handle]:
            maps.append((self.handle_maps[handle], "lost-write"))
        for barrier_map, promise in maps:
            for offset, barrier in barrier_map.find_barriers(begin, end):
                candidates = [write] if write else [
                    erasure for erasure in self.erasures
                    if offset in range(*get_range(erasure)) and erasure.start < observation.end]
                if all(map(barrier.supersedes_mutation, candidates)):
                    return Violation(promise, (
                        f"at offset={offset}, {observation}\n  saw {write or 'no data'}\n  after "
                        f"{barrier.mutation}\n  was confirmed by id={barrier.confirmation.id}"))
        return None

    def is_size_possible(self, stat: Operation) -> bool:
        """Return whether a mutation can have set the size that `stat` saw, and no saved mutation
        has certainly changed it since. An unsaved write may be applied in part."""
        size = stat.values["size"]
        if size == 0 and not self.saved_mutations:
            return True
        partial_writes = (write for write in self.writes.values() if write.saved >= stat.start
                          and get_range(write)[0] < size < get_range(write)[1])
        return any(candidate.start < stat.end and not self.is_size_superseded(candidate, size)
                   for candidate in chain(self.mutations_by_size[size], partial_writes))

    def is_size_superseded(self, candidate: Operation, size: int) -> bool:
        later_mutations = takewhile(lambda mutation: mutation.saved > candidate.end,
                                    reversed(self.saved_mutations))
        return any(is_ordered_before(candidate, mutation)
                   and (mutation.kind == "truncate" or get_minimum_size(mutation) > size)
                   for mutation in later_mutations)


def check_appends(operations: list[Operation]) -> Iterator[Violation]:
    """An append's offset is final once it is saved; until then it may also vanish."""
    appends = {append.id: append for append in operations if append.kind == "append"}
    observations = [operation for operation in operations
                    if operation.kind in OBSERVATION_KINDS and operation.has_succeeded()]
    offsets: dict[int, int] = {}
    for read in observations:
        for begin, end, append_id in read.values.get("runs", ()):
            append = appends.get(append_id)
            if not append or append.start > read.end or append.values["length"] != end - begin:
                yield Violation("integrity", f"[{begin}, {end}) has write_id={append_id}, which "
                                f"was not appended: {read}")
            elif append.saved < read.start and offsets.setdefault(append_id, begin) != begin:
                yield Violation("append", f"{append} is at offset={offsets[append_id]}, and at "
                                f"offset={begin} in {read}")
    located = sorted((appends[append_id] for append_id in offsets),
                     key=lambda append: offsets[append.id])
    latest = None  # the append with the latest invocation among those at lower offsets
    for previous, append in zip(located, located[1:]):
        latest = max(previous, latest or previous, key=lambda operation: operation.start)
        if offsets[previous.id] + previous.values["length"] > offsets[append.id]:
            yield Violation("append", f"{previous} overlaps {append}")
        elif is_ordered_before(append, latest) or is_ordered_before(append, previous):
            yield Violation("append", f"{append} has a higher offset than the later {latest}")
    saved_appends = [append for append in appends.values() if append.saved < math.inf]
    for observation in observations:
        yield from check_append_visibility(observation, saved_appends, offsets)
    yield from check_unsaved_appends(observations, appends, find_first_errors(operations))


def check_unsaved_appends(observations: list[Operation], appends: dict[int, Operation],
                          first_error_ids: dict[int, float]) -> Iterator[Violation]:
    """A record that a handle has read does not vanish before a call on that handle fails."""
    seen_offsets: dict[int, dict[int, int]] = defaultdict(dict)  # by handle and append ID
    for read in sorted(observations, key=lambda read: read.id):
        handle = read.values.get("handle")
        if read.kind != "read" or not handle or read.id > first_error_ids[handle]:
            continue
        offsets = {append_id: begin for begin, _, append_id in read.values["runs"]
                   if append_id in appends and appends[append_id].saved == math.inf}
        for append_id, offset in seen_offsets.pop(handle, {}).items():
            if offset < read.values["offset"]:
                offsets.setdefault(append_id, offset)
            elif append_id not in offsets:
                yield Violation("lost-write", f"{read}\n  misses {appends[append_id]}, which its "
                                f"handle had read at offset={offset}")
        seen_offsets[handle] = offsets


def check_append_visibility(observation: Operation, saved_appends: list[Operation],
                            offsets: dict[int, int]) -> Iterator[Violation]:
    """Every read of an append file runs from its offset to the end of the file."""
    seen_ids = {append_id for _, _, append_id in observation.values.get("runs", ())}
    size = observation.values.get("eof", observation.values.get("size"))
    for append in saved_appends:
        if append.saved >= observation.start or append.id in seen_ids:
            continue
        offset = offsets.get(append.id, 0)
        if (size < offset + append.values["length"]
                or observation.values.get("offset", MAX_OFFSET) <= offset):
            yield Violation(get_visibility_promise(observation),
                            f"{observation}\n  misses {append} at {offsets.get(append.id)}")
            return


def list_current_values(mutations: list[Operation], kind: str,
                        observation: Operation) -> list[object]:
    """Return the values that `mutations`, all of `kind`, allow during `observation`."""
    key, initial_value = ATTRIBUTES[kind]
    barrier = max((mutation.start for mutation in mutations if mutation.saved < observation.start),
                  default=-math.inf)
    values = [mutation.values[key] for mutation in mutations
              if mutation.saved >= barrier and mutation.start < observation.end]
    return values + [initial_value] * (barrier == -math.inf)


def check_attribute_values(operations: list[Operation], kind: str) -> Iterator[Violation]:
    key, _ = ATTRIBUTES[kind]
    mutations = [mutation for mutation in operations if mutation.kind == kind]
    for observation in operations:
        if observation.kind == kind or key not in observation.values:
            continue
        values = list_current_values(mutations, kind, observation)
        if observation.values[key] not in values and UNKNOWN not in values:
            yield Violation("namespace", f"{observation} has no current {key}: {values}")


def check_attributes(operations: list[Operation]) -> Iterator[Violation]:
    """Check each value, and that stats with no mutation between them are equal."""
    stats = [stat for stat in operations if stat.kind == "stat" and stat.has_succeeded()]
    if len(inodes := {stat.values["inode"] for stat in stats}) > 1:
        yield Violation("P3", f"{stats[0].subject} had the inode numbers {inodes}")
    for kind in ATTRIBUTES:
        yield from check_attribute_values(operations, kind)
    mutation_kinds = (*CONTENT_KINDS, *ATTRIBUTES, "invalid append", "unlink")
    mutations = sorted((operation for operation in operations if operation.kind in mutation_kinds),
                       key=lambda mutation: mutation.start)
    starts = [mutation.start for mutation in mutations]
    idle_times = [-math.inf]  # idle_times[count]: when the first `count` mutations were all saved
    for mutation in mutations:
        idle_times.append(max(idle_times[-1], mutation.saved))
    first_stats: dict[int, Operation] = {}
    for stat in stats:
        mutation_count = bisect_right(starts, stat.end)
        if idle_times[mutation_count] < stat.start:
            first = first_stats.setdefault(mutation_count, stat)
            if any(first.values[key] != stat.values[key]
                   for key in ("size", "mode", "owner", "times")):
                yield Violation("P3", f"no mutation lies between\n  {first}\n  {stat}")
                first_stats[mutation_count] = stat


def check_file(operations: list[Operation], has_audit: bool) -> Iterator[Violation]:
    """Check all operations on one path, for which assign_saved_times has run."""
    opens = {operation.id: operation for operation in operations if operation.kind == "open"}
    created = min((operation.saved for operation in opens.values()), default=math.inf)
    unlinked = min((operation.start for operation in operations if operation.kind == "unlink"),
                   default=math.inf)
    # A lookup that ends after the unlink began may have found nothing, or a new file.
    operations = [operation for operation in operations if operation.kind == "unlink"
                  or opens.get(operation.values.get("handle", 0), operation).end < unlinked]
    for operation in operations:
        if operation.error == "ENOENT" and operation.kind != "unlink" and (
                operation.start > created or operation.values.get("create")):
            yield Violation("namespace", f"the file exists, but {operation}")
    if has_audit and created < math.inf and unlinked == math.inf and not any(
            read.kind == "read" and read.values.get("final") and read.has_succeeded()
            for read in operations):
        yield Violation("P1", f"the final audit did not read {operations[0].subject}")
    yield from check_attributes(operations)
    if operations and is_append_file(operations[0].subject):
        yield from check_appends(operations)
    else:
        for checks_size in (False, True):
            yield from BlockFileChecker(operations, checks_size).find_violations()
