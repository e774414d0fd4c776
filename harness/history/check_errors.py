"""Decides which calls on one file or tree may fail, and which reads the kernel may serve late."""

import math
import mmap
from collections import defaultdict
from dataclasses import dataclass

from harness.history.check_cluster import ClusterHistory
from harness.history.check_files import (BUFFERED_KINDS, MAX_OFFSET, SYNC_KINDS, get_minimum_size,
                                         get_range)
from harness.history.check_quota import may_exceed_quota
from harness.history.log import Operation

# The calls that store bytes, or that save them first and report their loss.
WRITE_KINDS = (*BUFFERED_KINDS, *SYNC_KINDS, "invalid append", "truncate", "create", "grow")
KERNEL_READ_METHODS = ("sendfile", "mmap", "aio", "io_uring", "copy_file_range")
PAGE_CACHE_METHODS = ("sendfile", "mmap", "copy_file_range")
CACHE_LEASE_SECONDS = 1.2
MIN_EVICTION_SECONDS = 20


@dataclass(frozen=True)
class Loss:
    """An unsaved `write` that a fault or a quota can have discarded before `end`. Handles that were
    opened until `report_time` may report it."""

    write: Operation
    end: float
    report_time: float


def get_failed_range(read: Operation) -> tuple[int, int]:
    """Return the bytes whose loss can have failed `read`, or ended it at a page fault."""
    begin, length = read.values.get("offset", 0), read.values.get("length") or MAX_OFFSET
    if "eof" in read.values:
        begin, length = read.values["eof"], 1
    alignment = mmap.PAGESIZE if read.values.get("method") in PAGE_CACHE_METHODS else 1
    return begin - begin % alignment, begin + length + -(begin + length) % alignment


class ErrorModel:
    """`operations` are those of one subject, for which assign_saved_times has run."""

    def __init__(self, operations: list[Operation], cluster: ClusterHistory) -> None:
        self.cluster = cluster
        self.open_times = {call.id: call.start for call in operations if call.kind == "open"}
        self.closes = {call.values["handle"]: call for call in operations if call.kind == "close"}
        self.fsyncs = [call for call in operations if call.kind == "fsync"]
        self.size_changes = [call for call in operations if call.kind in ("write", "truncate")]
        self.appends = [call for call in operations if call.kind == "append"]
        self.quota_refusals = [call for call in operations if call.error == "EDQUOT"]
        self.failed_creates = [call for call in operations if call.kind == "create" and call.error]
        self.losses: dict[str, list[Loss]] = defaultdict(list)  # by mount
        for write in operations:
            if write.kind in BUFFERED_KINDS and write.saved == math.inf and (
                    loss := self.find_loss(write)):
                self.losses[write.mount].append(loss)

    def find_loss(self, write: Operation) -> Loss | None:
        """Return None unless a fault or a quota explains why `write` was not saved."""
        # An fsync of a killed caller, a dead mount or another evicted handle reports no loss.
        fsyncs = [fsync for fsync in self.fsyncs
                  if fsync.mount == write.mount and fsync.start > write.start
                  and fsync.error not in ("ENOTCONN", "ECONNABORTED", "ECANCELED")
                  and (fsync.error != "ESTALE" or fsync.values["handle"] == write.values["handle"])]
        close = self.closes.get(write.values["handle"])
        if close and close.id < write.id:  # a store through the mapping of a closed handle
            end = report_time = min((fsync.end for fsync in fsyncs), default=math.inf)
        else:
            end = close.end if close else math.inf
            report_time = max(end, min((
                fsync.end for fsync in fsyncs
                if fsync.start > end or fsync.values["handle"] == write.values["handle"]),
                default=math.inf))
        if self.may_refuse_write(write, end) or self.may_have_lost_handle(write) or (
                may_exceed_quota(self.cluster, write.subject, self.get_open_time(write), end)
                and any(call.mount == write.mount and call.overlaps_interval(write.start, end)
                        for call in self.quota_refusals)):
            return Loss(write, end, report_time)
        return None

    def get_open_time(self, operation: Operation) -> float:
        """Return when the handle of `operation` was opened, since errors stay with a handle."""
        return self.open_times.get(operation.values.get("handle", 0), operation.start)

    def may_refuse_write(self, operation: Operation, end: float) -> bool:
        """An earlier fault explains an error only through the loss of an earlier write."""
        return any(operation.mount in fault.values["mounts"] or fault.values["errors"] != "none"
                   for fault in self.cluster.find_faults(operation.start, end))

    def may_have_lost_handle(self, operation: Operation) -> bool:
        """Return whether the mount was killed, or can have been evicted, since the open."""
        interval = self.get_open_time(operation), operation.end
        return any(kill.subject == operation.mount and kill.overlaps_interval(*interval)
                   for kill in self.cluster.by_kind["kill"]) or any(
            operation.mount in fault.values["mounts"] and fault.duration >= MIN_EVICTION_SECONDS
            for fault in self.cluster.find_faults(*interval))

    def compute_minimum_size(self, start: float, end: float) -> int:
        """Return a lower bound of the saved size from `start` to `end`."""
        truncates = [call for call in self.size_changes
                     if call.kind == "truncate" and call.start < end]
        return max((min(get_minimum_size(call) for call in (change, *truncates)
                        if call.saved >= change.start)
                    for change in self.size_changes if change.saved < start), default=0)

    def overlaps_lost_range(self, read: Operation, loss: Loss) -> bool:
        """A write past the end of the file also loses the hole before it. The offset of a lost
        append is unknown, but the other appends bound it. SEEK_END depends on all bytes past the
        saved size."""
        begin, end = get_failed_range(read)
        if loss.write.kind == "append":
            return begin < sum(int(append.values["length"]) for append in self.appends
                               if append.start < min(loss.end, read.end))
        lost_begin, lost_end = get_range(loss.write)
        saved_size = self.compute_minimum_size(loss.write.start, read.end)
        if read.kind == "seek":
            begin = saved_size
        if loss.write.kind == "write":
            lost_begin = min(lost_begin, saved_size)
        return begin < lost_end and lost_begin < end

    def reads_lost_create(self, lookup: Operation) -> bool:
        """A create also writes its file, and a lookup that opens a file reads all of it. So it
        gets the error of a loss on its mount that occurs after its open."""
        return bool(lookup.values.get("opened")) and any(
            (create.mount, create.error, create.values["group"], create.values["index"])
            == (lookup.mount, lookup.error, lookup.values["group"], lookup.values["index"])
            and create.overlaps_interval(lookup.start, lookup.end)
            for create in self.failed_creates)

    def is_error_allowed(self, operation: Operation) -> bool:
        if operation.error == "ECANCELED" and "kill_delay" in operation.values:
            return True
        open_time = self.get_open_time(operation)
        is_write = (operation.kind in WRITE_KINDS
                    or operation.values.get("method") == "copy_file_range")
        if operation.error == "EDQUOT":
            if is_write and may_exceed_quota(self.cluster, operation.subject, open_time,
                                             operation.end):
                return True
        elif (self.cluster.is_mount_affected(operation.mount, operation.start, operation.end)
              or self.may_have_lost_handle(operation)
              or (is_write and self.may_refuse_write(operation, operation.end))):
            return True
        if operation.kind == "lookup":
            return self.reads_lost_create(operation)
        is_sync = operation.kind in ("fsync", "close") or operation.values.get("synchronous")
        is_read = operation.kind in ("read", "seek")
        return (is_write or is_read) and any(
            loss.write.start < operation.end
            and open_time < (loss.report_time if is_sync else loss.end)
            and (not is_read or self.overlaps_lost_range(operation, loss))
            for loss in self.losses[operation.mount])

    def apply_kernel_read_limits(self, read: Operation) -> None:
        """Move the start of a read that the kernel serves for a stopped or cut-off mount back to
        the start of that fault. It may return what was current since then, and nothing older. A
        dead mount gets only the time that its watchdog needs to drop the pages, unless an abort has
        made that impossible.

        Replace `eof` by `has_page_fault` if an mmap read can also have ended at an allowed error.
        """
        if read.kind != "read" or read.values.get("method") not in KERNEL_READ_METHODS:
            return
        if read.values["method"] == "mmap" and "eof" in read.values and self.is_error_allowed(read):
            del read.values["eof"]
            read.values["has_page_fault"] = True
        for kill in self.cluster.by_kind["kill"]:
            if (kill.values.get("is_aborted") and kill.subject == read.mount
                    and self.get_open_time(read) < kill.end and kill.start < read.start):
                read.values["invocation_time"], read.start = read.start, kill.start
                return
        faults = self.cluster.find_mount_faults(read.mount, read.start, read.end)
        if faults and faults[0].start < read.start and not any(
                kill.subject == read.mount
                and self.get_open_time(read) < kill.end < read.start - CACHE_LEASE_SECONDS
                for kill in self.cluster.by_kind["kill"]):
            read.values["invocation_time"], read.start = read.start, faults[0].start
