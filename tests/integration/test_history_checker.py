"""The checker accepts legal histories and rejects each kind of illegal one. Needs no cluster."""

import itertools
import json
import random
from contextlib import nullcontext
from functools import partial
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from harness.history import content, control, memory
from harness.history.checker import check_history
from harness.history.log import Operation

BLOCK_FILE = "data/1/small0"
APPEND_FILE = "data/1/append0"
LOCKED_FILE = "locks/ofd0"
QUOTA_FILE = "data/1/quota"


class History:
    """Builds logs. Each operation takes 1 s and follows the last, unless `at` is (start, end)."""

    def __init__(self, directory):
        self.directory = directory
        self.ids = itertools.count(1)
        self.time = 0
        self.lines = {}

    def add_operation(self, kind, subject="", mount="a", at=None, error=None, **values):
        start, end = at or (self.time + 1, self.time + 2)
        self.time = max(self.time, end or start)
        operation_id = next(self.ids)
        lines = self.lines.setdefault(mount, [{"version": 1, "mount": mount}])
        lines.append({"id": operation_id, "kind": kind, "subject": subject, "start": start,
                      **values})
        if end is not None:
            lines.append({"id": operation_id, "end": end, **({"error": error} if error else {})})
        return operation_id

    def add_mutation(self, kind, subject=BLOCK_FILE, mount="a", sync="fsync", sync_error=None,
                     at=None, **values):
        handle = self.add_operation("open", subject, mount, at=at and (at[0] - 0.2, at[0] - 0.1))
        mutation_id = self.add_operation(kind, subject, mount, at, handle=handle, **values)
        if sync:
            self.add_operation(sync, subject, mount, at and (at[1] + 0.1, at[1] + 0.2), sync_error,
                               handle=handle)
        return mutation_id

    def add_write(self, offset=0, length=16, **options):
        return self.add_mutation("write", offset=offset, length=length, **options)

    def add_append(self, **options):
        return self.add_mutation("append", APPEND_FILE, length=30, **options)

    def add_read(self, *runs, mount="b", **values):
        self.add_operation("read", BLOCK_FILE, mount, offset=0, runs=runs, **values)

    def add_append_read(self, *append_ids):
        runs = [(30 * index, 30 * index + 30, append_id)
                for index, append_id in enumerate(append_ids)]
        self.add_operation("read", APPEND_FILE, "b", offset=0, runs=runs, eof=30 * len(runs))

    def add_stat(self, **values):
        self.add_operation("stat", BLOCK_FILE, "b", **{
            "inode": 7, "size": 16, "mode": 0o600, "owner": [0, 0], "times": [1, 1, 1], **values})

    def add_name_mutation(self, kind, index, **values):
        return self.add_operation(kind, "names", group="g", index=index, length=8, inode=7,
                                  **values)

    def add_lookup(self, index, create_id, **values):
        self.add_operation("lookup", "names", "b", error=None if create_id else "ENOENT", group="g",
                           index=index, inode=7, link_count=1, runs=[(0, 8, create_id)], **values)

    def add_section(self, mount, start, seen, end=None, mode="exclusive", unlock_error=None):
        """Lock, read write `seen`, write if `mode` is exclusive, and unlock at `end`."""
        handle = self.add_operation("open", LOCKED_FILE, mount, (start - 0.2, start - 0.1))

        def add_call(kind, time, **values):
            return self.add_operation(kind, LOCKED_FILE, mount, (time, time + 0.1), handle=handle,
                                      offset=0, **values)

        add_call("lock", start, family="ofd", mode=mode)
        add_call("read", start + 0.2, method="pread", runs=[(0, 8, seen)])
        write_id = mode == "exclusive" and add_call("write", start + 0.4, length=8)
        add_call("unlock", end or start + 0.6, error=unlock_error)
        return write_id

    def add_fault(self, at=(0, 1000), **values):
        self.add_operation("fault", at=at, **{
            "label": "fault", "mounts": [], "errors": "none", "destroys_fragments": False,
            **values})

    def add_show(self, policy, data_count, parity_count, fragments, compliant=True):
        self.add_operation("show", BLOCK_FILE, output={
            "policy": policy, "compliant": compliant, "extents": [[0, 16, 1]],
            "segments": [[1, data_count, parity_count, fragments]]})

    def find_broken_promises(self, clock_skew=0, allow_errors=True):
        for mount, lines in self.lines.items():
            (self.directory / f"{mount}.jsonl").write_text(
                "".join(json.dumps(line) + "\n" for line in lines) + '{"partial')
        report = check_history(self.directory, clock_skew, allow_errors)
        return {violation.promise for violation in report.violations}


@pytest.fixture
def history(tmp_path):
    return History(tmp_path)


def list_fragments(tier, rooms):
    return [[f"{tier}-{index}", tier, room] for index, room in enumerate(rooms)]


def test_decoding_recovers_the_writer_of_every_word():
    generator = random.Random(1)
    data, writers = bytearray(8000), [content.HOLE_ID] * 1000
    for write_id in range(1, 20):
        begin = generator.randrange(1000)
        end = min(1000, begin + generator.randint(1, 100))
        data[8 * begin:8 * end] = content.encode_block(write_id, 8 * begin, 8 * (end - begin))
        writers[begin:end] = [write_id] * (end - begin)
    runs = content.decode_blocks(bytes(data[80:]), 80)
    assert [(write_id, (end - begin) // 8) for begin, end, write_id in runs] == [
        (write_id, len(list(words))) for write_id, words in itertools.groupby(writers[10:])]


def test_decoding_exposes_misplaced_and_corrupt_bytes():
    assert 5 not in {run[2] for run in content.decode_blocks(content.encode_block(5, 0, 64), 8)}
    data = content.encode_record(5, 101) + content.encode_record(6, 50)
    assert content.decode_records(data, 0) == [(0, 101, 5), (101, 151, 6)]
    assert content.decode_records(data[7:], 7) == [(101, 151, 6)]
    assert content.decode_records(data[:-1], 0) == [(0, 101, 5)]
    assert content.decode_records(data[:60] + data[101:], 0) == [(0, 110, content.GARBAGE_ID)]


@pytest.mark.parametrize("sync", ["fsync", "close"])
@pytest.mark.parametrize("final, expected", [(False, "P2"), (True, "P1")])
def test_stale_read_is_rejected(history, sync, final, expected):
    old = history.add_write()
    history.add_write(8, 8, sync=sync)
    history.add_read((0, 8, old))
    assert history.find_broken_promises() == set()
    history.add_read((0, 16, old), final=final)
    assert history.find_broken_promises() == {expected}


@pytest.mark.parametrize("options", [{"sync": None}, {"sync_error": "EIO"}, {"error": "EIO"}])
def test_unsaved_write_may_apply_at_any_time_or_never(history, options):
    old = history.add_write()
    unknown = history.add_write(**options)
    history.add_read((0, 16, old))
    history.add_write(mount="c")
    history.add_read((0, 16, unknown))
    assert history.find_broken_promises() == set()


def test_write_of_killed_process_replaces_no_later_write(history):
    killed = history.add_write(sync=None, error="ECANCELED", kill_delay=0.01)
    history.add_read((0, 16, killed))
    history.add_write(mount="c")
    assert history.find_broken_promises() == set()
    history.add_read((0, 16, killed))
    assert history.find_broken_promises() == {"P2"}


def test_clock_skew_permits_only_reads_within_its_bound(history):
    history.add_write(at=(1, 2))
    history.add_read(eof=0, at=(2.25, 3))
    assert history.find_broken_promises(clock_skew=0.1) == set()
    assert history.find_broken_promises(clock_skew=0.01) == {"P2"}


def test_concurrent_writes_have_one_order(history):
    first = history.add_write(at=(1, 3))
    second = history.add_write(at=(2, 4), mount="c")
    history.add_read((0, 8, first), (8, 16, second))
    assert history.find_broken_promises() == set()
    history.add_read((0, 16, second))
    assert history.find_broken_promises() == {"P2"}


@pytest.mark.parametrize("run", [(0, 16, 999), (0, 24, 2), (0, 16, content.GARBAGE_ID)])
def test_bytes_that_were_not_written_are_rejected(history, run):
    assert history.add_write() == 2
    history.add_read(run)
    assert history.find_broken_promises() == {"integrity"}


def test_zeros_need_a_truncate_which_supersedes_the_data(history):
    write = history.add_write()
    history.add_mutation("truncate", size=8)
    history.add_read((0, 8, write), eof=8)
    assert history.find_broken_promises() == set()
    history.add_read((0, 8, content.HOLE_ID))
    assert history.find_broken_promises() == {"P2"}


@pytest.mark.parametrize("size, expected", [(8, set()), (0, {"P2"}), (16, {"P2"})])
def test_size_follows_the_last_truncate(history, size, expected):
    history.add_write()
    history.add_mutation("truncate", size=8, sync=None)
    history.add_stat(size=size)
    assert history.find_broken_promises() == expected


def test_mount_reads_its_own_write_before_fsync(history):
    handle = history.add_operation("open", BLOCK_FILE)
    history.add_operation("write", BLOCK_FILE, handle=handle, offset=0, length=8)
    history.add_read(eof=0, mount="a")
    history.add_operation("fsync", BLOCK_FILE, handle=handle)
    assert history.find_broken_promises() == {"local-order"}


@pytest.mark.parametrize("order, expected", [
    ((0, 1), set()), ((0, 2, 1), set()), ((1, 0), {"append"}), ((0, 1, 1), {"append"}),
    ((1,), {"P2"}), ((0,), {"P2"})])
def test_saved_appends_appear_once_and_in_order(history, order, expected):
    appends = [history.add_append(), history.add_append(mount="c"), history.add_append(sync=None)]
    history.add_append_read(*(appends[index] for index in order))
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("change, expected", [
    ({}, set()), ({"inode": 8}, {"P3"}), ({"times": [1, 2, 1]}, {"P3"}),
    ({"mode": 0o644}, {"P3", "namespace"})])
def test_attributes_do_not_change_without_a_mutation(history, change, expected):
    history.add_write()
    history.add_stat()
    history.add_stat(**change)
    assert history.find_broken_promises() == expected


def test_stale_mode_is_rejected(history):
    history.add_mutation("chmod", mode=0o640, sync=None)
    history.add_stat(size=0)
    assert history.find_broken_promises() == {"namespace"}


def test_lost_file_is_rejected(history):
    history.add_write()
    history.add_operation("list", "data", path="data", names=[], final=True)
    assert history.find_broken_promises() == {"P1"}


@pytest.mark.parametrize("has_source, has_target, expected", [
    (True, False, set()), (False, True, set()), (True, True, {"namespace"}),
    (False, False, {"namespace"})])
def test_rename_with_unknown_outcome_leaves_one_name(history, has_source, has_target, expected):
    create = history.add_name_mutation("create", 0)
    history.add_name_mutation("rename", 1, source=0, at=(10, None))
    history.add_lookup(0, has_source and create, final=True)
    history.add_lookup(1, has_target and create, final=True)
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("index, names, expected", [
    (1, ["g"], set()), (0, [], set()), (0, ["g"], {"namespace"}), (1, [], {"namespace"})])
def test_listing_follows_a_rename(history, index, names, expected):
    history.add_name_mutation("create", 0)
    history.add_name_mutation("rename", 1, source=0)
    history.add_operation("list", "names", "b", path=f"names/{index}", names=names)
    assert history.find_broken_promises() == expected


def test_mutation_applied_twice_is_rejected(history):
    history.add_name_mutation("create", 0, error="EEXIST")
    assert history.find_broken_promises() == {"namespace"}


@pytest.mark.parametrize("segment, expected", [
    (("archive", 10, 4, list_fragments("archive", "ab" * 7)), set()),
    (("archive", 1, 4, list_fragments("ssd", "ababa")), set()),
    (("archive", 1, 2, list_fragments("ssd", "aba"), False), set()),
    (("archive", 1, 2, list_fragments("ssd", "aba")), {"P4"}),
    (("archive", 10, 4, list_fragments("archive", "ab" * 6 + "aa")), {"P4"}),
    (("mirror", 1, 2, list_fragments("ssd", "ab") + list_fragments("archive", "a")), {"P4"}),
    (("capacity", 6, 3, list_fragments("archive", "a" * 9)), {"P4"}),
    (("mirror", 1, 2, list_fragments("ssd", "ab") + list_fragments("ssd", "a")), {"P4"})])
def test_segments_match_the_policy(history, segment, expected):
    history.add_show(*segment)
    assert history.find_broken_promises() == expected


def test_bytes_saved_before_a_migration_are_not_staged_after_it(history):
    history.add_write()
    history.add_operation("migrate", "data/1", policy="capacity")
    history.add_show("capacity", 1, 3, list_fragments("ssd", "abab"))
    assert history.find_broken_promises() == {"P4"}


@pytest.mark.parametrize("policy, expected", [("mirror", set()), ("archive", {"P4"})])
def test_no_erasure_coded_write_succeeds_while_a_room_is_lost(history, policy, expected):
    history.add_operation("migrate", "data/1", policy=policy)
    history.add_operation("outage", at=(3, 100))
    history.add_append(at=(10, 11))
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("write_time, expected", [(11, set()), (100, {"availability"})])
def test_fault_explains_only_the_loss_of_writes_that_it_overlaps(history, write_time, expected):
    handle = history.add_operation("open", BLOCK_FILE, at=(1, 2))
    history.add_operation("fault", at=(10, 20), label="fault", mounts=[], errors="writes",
                          destroys_fragments=False)
    history.add_operation("write", BLOCK_FILE, at=(write_time, write_time + 1), handle=handle,
                          offset=0, length=16)
    history.add_operation("fsync", BLOCK_FILE, at=(110, 111), error="EIO", handle=handle)
    assert history.find_broken_promises(allow_errors=False) == expected


@pytest.mark.parametrize("destroys_fragments, expected", [(True, set()), (False, {"P5"})])
def test_only_a_lost_disk_explains_missing_allocations(history, destroys_fragments, expected):
    history.add_fault(destroys_fragments=destroys_fragments)
    history.add_operation("fsck", at=(1, 2),
                          output={"missing_allocations": 1, "namespace_errors": 0,
                                  "unreachable_depots": ["ssd-0"]})
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("missing_count, expected", [(10, set()), (11, {"P5"})])
def test_a_lost_disk_explains_one_allocation_of_each_segment(history, missing_count, expected):
    history.add_fault(destroys_fragments=True, destroyed_disk_count=2)
    history.add_operation("fsck", at=(1, 2), output={
        "missing_allocations": missing_count, "degraded_segments": 5, "namespace_errors": 0})
    assert history.find_broken_promises() == expected


def test_lasting_orphans_are_rejected(history):
    history.add_operation("reclaim", orphans=1)
    assert history.find_broken_promises() == {"P5"}


@pytest.mark.parametrize("fault, expected", [
    ({}, {"availability"}), ({"mounts": ["b"]}, {"availability"}), ({"mounts": ["a"]}, set()),
    ({"errors": "writes"}, set()), ({"errors": "all"}, set())])
def test_errors_need_a_fault_that_allows_them(history, fault, expected):
    history.add_fault(**fault)
    history.add_write(at=(1, 2), sync_error="EIO")
    assert history.find_broken_promises(allow_errors=False) == expected


@pytest.mark.parametrize("bytes_per_sample, expected", [(0, set()), (1 << 20, {"process"})])
def test_growing_memory_is_rejected(history, bytes_per_sample, expected):
    for index in range(100):
        history.add_operation("memory", at=(30 * index, 30 * index),
                              bytes={"meta0/1": (50 << 20) + index * bytes_per_sample})
    assert history.find_broken_promises() == expected


def test_file_exists_everywhere_once_any_open_has_succeeded(history):
    history.add_operation("open", BLOCK_FILE, "c", at=(1, 9), create=True)
    history.add_write(at=(3, 4), sync=None)
    history.add_operation("open", BLOCK_FILE, "b", at=(6, 7), error="ENOENT")
    assert history.find_broken_promises() == {"namespace"}


@pytest.mark.parametrize("list_orphans, lifetime, expected", [
    (lambda age: [1] * (age < 4.9), 5, []),
    (lambda age: [1] * (age < 5.1), 5, [1]),
    (lambda age: [int(age / 3) + 1] * (age < 15), 15, []),
    (lambda age: [1] * (age < 3) + [2] * (age > 2), 7, [2]),
    (lambda age: [2] if 2 < age < 3 else [1], 5, [1]),
    (lambda age: [None], 5, ["unlisted"]),
    (lambda age: [int(age) + 1], 20, [21])])
def test_each_orphan_gets_one_lease_period(monkeypatch, list_orphans, lifetime, expected):
    clock = SimpleNamespace(now=0, time=lambda: clock.now,
                            sleep=lambda seconds: setattr(clock, "now", clock.now + seconds))
    monkeypatch.setattr(control, "time", clock)
    client, result = MagicMock(), {}
    client.log.record_operation.return_value = nullcontext(result)
    client.run_command = lambda *_: {"orphans": list(filter(None, list_orphans(clock.now))),
                                     "orphan_allocations": len(list_orphans(clock.now))}
    control.AuditClient.wait_for_reclamation(client, lease_period=5)
    assert (result["orphans"], clock.now) == (expected, lifetime)


@pytest.mark.parametrize("modes, start, expected", [
    (("shared", "shared"), 5, set()), (("shared", "exclusive"), 5, {"lock"}),
    (("exclusive", "shared"), 5, {"lock"}), (("exclusive", "exclusive"), 10, set())])
def test_conflicting_locks_are_not_held_at_once(history, modes, start, expected):
    write = history.add_section("a", 1, content.HOLE_ID, end=9, mode=modes[0])
    history.add_section("b", start, write or content.HOLE_ID, mode=modes[1])
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("mode, clock_skew, expected", [
    ("shared", 0, {"P2"}), ("exclusive", 100, {"lock"})])
def test_next_holder_sees_the_data_written_under_a_lock(history, mode, clock_skew, expected):
    history.add_section("a", 1, content.HOLE_ID)
    history.add_section("b", 2, content.HOLE_ID, mode=mode)
    assert history.find_broken_promises(clock_skew) == expected


def test_write_under_a_lost_lock_never_applies_after_the_next_grant(history):
    lost = history.add_section("a", 1, content.HOLE_ID, end=30, unlock_error="ESTALE")
    saved = history.add_section("b", 25, content.HOLE_ID)
    history.add_section("c", 26, saved, mode="shared")
    assert history.find_broken_promises() == set()
    history.add_section("c", 40, lost, mode="shared")
    assert history.find_broken_promises() == {"lock"}


@pytest.mark.parametrize("start, expected", [(5, set()), (20, {"lock"})])
def test_refusal_needs_a_conflicting_lock(history, start, expected):
    history.add_section("a", 1, content.HOLE_ID, end=9)
    history.add_operation("lock", LOCKED_FILE, "b", (start, start + 1), "EAGAIN", handle=99,
                          family="ofd", mode="shared", offset=0)
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("unlock_error, is_foreign, expected", [
    ("EIO", False, {"lock"}), (None, False, {"lock", "P2"}), ("EIO", True, {"lock"})])
def test_lock_holder_never_reads_another_record_after_its_write(
        history, unlock_error, is_foreign, expected):
    foreign_id = history.add_section("b", 1, content.HOLE_ID, unlock_error="EIO")
    handle = history.add_operation("open", LOCKED_FILE, at=(10, 11))
    add_call = partial(history.add_operation, subject=LOCKED_FILE, handle=handle, offset=0)
    add_call("lock", family="ofd", mode="exclusive")
    add_call("read", method="pread", runs=[(0, 8, content.HOLE_ID)])
    add_call("write", length=8)
    add_call("read", method="pread", runs=[(0, 8, foreign_id if is_foreign else content.HOLE_ID)])
    add_call("unlock", error=unlock_error)
    assert history.find_broken_promises() == expected


def test_torn_record_is_rejected(history):
    first = history.add_section("a", 1, content.HOLE_ID)
    second = history.add_section("b", 2, first)
    history.add_operation("read", LOCKED_FILE, offset=0, runs=[(0, 4, second), (4, 8, first)])
    assert history.find_broken_promises() == {"lock"}


@pytest.mark.parametrize("method, mount, expected", [
    ("mmap", "b", set()), ("sendfile", "b", set()), ("pread", "b", {"P2"}),
    ("mmap", "c", {"P2"}), ("sendfile", "c", {"P2"}), ("aio", "b", set()), ("aio", "c", {"P2"}),
    ("copy_file_range", "b", set()), ("copy_file_range", "c", {"P2"})])
def test_only_kernel_reads_of_a_stopped_mount_may_be_stale(history, method, mount, expected):
    old = history.add_write()
    history.add_write()
    history.add_read((0, 16, old), method=method, mount=mount, handle=99)
    history.add_fault(mounts=["b"])
    assert history.find_broken_promises() == expected


def test_synchronous_write_is_saved_on_return(history):
    history.add_write(synchronous=True, sync=None)
    history.add_read((0, 16, content.HOLE_ID))
    assert history.find_broken_promises() == {"P2"}


@pytest.mark.parametrize("hole_offset, size, expected", [
    (8, 16, set()), (16, 16, {"P2"}), (0, 16, {"P2"}), (8, 8, {"P2"})])
def test_punched_hole_erases_its_bytes_and_keeps_the_size(history, hole_offset, size, expected):
    write = history.add_write()
    history.add_mutation("punch", offset=8, length=8)
    runs = [(0, hole_offset, write), (hole_offset, size, content.HOLE_ID)]
    history.add_read(*(run for run in runs if run[0] < run[1]), eof=size)
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("path, size, expected", [
    (BLOCK_FILE, 16, set()), (BLOCK_FILE, 8, {"P2"}), (BLOCK_FILE, 24, {"P2"}),
    (APPEND_FILE, 30, set()), (APPEND_FILE, 0, {"P2"})])
def test_seek_to_the_end_returns_the_saved_size(history, path, size, expected):
    history.add_write()
    history.add_append()
    history.add_operation("seek", path, "b", size=size)
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("owner, xattr, expected", [
    ([1, 2], "new", set()), ([0, 0], "new", {"namespace"}), ([1, 2], "old", {"namespace"}),
    ([1, 2], None, {"namespace"})])
def test_stale_owner_and_extended_attribute_are_rejected(history, owner, xattr, expected):
    history.add_mutation("chown", owner=[1, 2], sync=None)
    for value in ("old", "new"):
        history.add_mutation("setxattr", xattr=value, sync=None)
    history.add_stat(size=0, owner=owner)
    history.add_operation("getxattr", BLOCK_FILE, "b", xattr=xattr)
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("values, expected", [
    ({"inode": 7}, set()), ({"inode": 8}, {"namespace"}), ({"error": "ENOENT"}, {"namespace"})])
def test_cached_lookup_follows_a_create(history, values, expected):
    history.add_name_mutation("create", 0)
    history.add_operation("lookup", "names", "b", group="g", index=0, **values)
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("values", [
    {}, {"mount": "b"}, {"error": "EIO"}, {"group": "h"}, {"index": 1}, {"opened": False},
    {"at": (8, 9)}], ids=str)
def test_lookup_may_fail_only_with_the_create_whose_bytes_it_reads(history, values):
    history.add_name_mutation("create", 0, at=(1, 6), error="ENOSPC")
    history.add_operation("lookup", "names", **{
        "at": (2, 7), "error": "ENOSPC", "group": "g", "index": 0, "opened": True, **values})
    history.add_fault(errors="writes")
    expected = {"availability"} if values else set()
    assert history.find_broken_promises(allow_errors=False) == expected


def test_repeated_name_in_a_listing_is_rejected(history):
    history.add_name_mutation("create", 0)
    history.add_operation("list", "names", "b", path="names/0", names=["g", "g"])
    assert history.find_broken_promises() == {"namespace"}


@pytest.mark.parametrize("paths, expected", [
    ("a a/b a/b/c d e", set()), ("a d e", {"namespace"}), ("a a/b b c d e", {"namespace"})])
def test_moved_directories_stay_reachable_once(history, paths, expected):
    history.add_operation("walk", "tree", paths=[f"tree/{path}" for path in paths.split()])
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("atime, expected", [(7, set()), (5, {"namespace"})])
def test_explicit_atime_replaces_any_earlier_one(history, atime, expected):
    history.add_write()
    history.add_stat(atime=5)
    history.add_mutation("utime", atime=7, sync=None)
    history.add_stat(atime=atime)
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("seen_index, expected", [(1, set()), (0, {"namespace"})])
def test_lookup_follows_an_exchange(history, seen_index, expected):
    create_ids = [history.add_name_mutation("create", index) for index in range(2)]
    history.add_name_mutation("exchange", 1, source=0)
    history.add_lookup(0, create_ids[seen_index])
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("group, lookup_interval, expected", [
    ("g.d", (4, 9), set()), ("g", (4, 9), {"namespace"}),
    ("g.d", (4, 6), {"namespace"}), ("g.d", (6, 9), {"namespace"})])
def test_lookup_may_fail_only_inside_a_removed_directory(history, group, lookup_interval, expected):
    for kind, index, start in [("create", 0, 1), ("create", 1, 2), ("exchange", 1, 5),
                               ("unlink", 1, 7)]:
        history.add_operation(kind, "names", "a", (start, start + 0.1), group=group, index=index,
                              source=0, length=8)
    history.add_operation("lookup", "names", "b", lookup_interval, error="ENOENT", group=group,
                          index=0)
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("method", ["mmap", "sendfile", "aio", "copy_file_range"])
@pytest.mark.parametrize("killed_mount, fault_end, expected", [
    ("b", 12, {"P2"}), ("b", 1000, {"P2"}), ("c", 1000, set())])
def test_dead_mount_serves_no_old_pages(history, method, killed_mount, fault_end, expected):
    handle = history.add_operation("open", BLOCK_FILE, "b")
    old = history.add_write()
    history.add_operation("kill", killed_mount)
    history.add_write()
    history.add_read((0, 16, old), method=method, handle=handle)
    history.add_fault(at=(8.5, fault_end), mounts=["b", "c"])
    assert history.find_broken_promises() == expected


def test_stopped_mount_serves_nothing_that_was_superseded_before_it_stopped(history):
    old = history.add_write()
    history.add_write()
    history.add_fault(at=(50, 60), mounts=["b"])
    history.add_read((0, 16, old), method="mmap", handle=99, at=(55, 56))
    assert history.find_broken_promises() == {"P2"}


def test_mapping_of_a_stopped_or_dead_mount_has_only_written_records(history):
    handle = history.add_operation("open", LOCKED_FILE, "b")
    history.add_operation("kill", "b")
    history.add_operation("read", LOCKED_FILE, "b", handle=handle, offset=0, method="mmap",
                          runs=[(0, 8, content.GARBAGE_ID)])
    history.add_fault(mounts=["b"])
    assert history.find_broken_promises() == {"integrity"}


@pytest.mark.parametrize("fault, expected", [
    ({"errors": "writes"}, {"availability"}), ({"mounts": ["a"]}, set())])
def test_first_lock_does_not_fail_because_writes_do(history, fault, expected):
    history.add_section("a", 1, content.HOLE_ID, unlock_error="EIO")
    history.add_operation("lock", LOCKED_FILE, error="EIO", family="ofd", mode="shared", offset=0,
                          handle=history.add_operation("open", LOCKED_FILE))
    history.add_fault(**fault)
    assert history.find_broken_promises(allow_errors=False) == expected


@pytest.mark.parametrize("mount, mount_id, close_error, expected", [
    ("a", None, None, {"P2"}), ("a", None, "EIO", set()), ("a", 2, None, set()),
    ("c", None, None, set())])
def test_fsync_on_a_new_handle_saves_a_write_whose_loss_was_not_reported(
        history, mount, mount_id, close_error, expected):
    history.add_write(sync=close_error and "close", sync_error=close_error)
    handle = history.add_operation("open", BLOCK_FILE, mount, mount_id=mount_id)
    history.add_operation("fsync", BLOCK_FILE, mount, handle=handle)
    history.add_read(eof=0)
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("killed_mount, kill_interval, expected", [
    ("a", (12, 13), set()), ("c", (12, 13), {"P2"}), ("a", (1, 2), {"P2"}),
    ("a", (12, 30), {"P2"})])
def test_fsync_saves_no_write_of_a_dead_mount_with_the_same_id(
        history, killed_mount, kill_interval, expected):
    history.add_write(at=(10, 11), sync=None)
    handle = history.add_operation("open", BLOCK_FILE, at=(20, 21))
    history.add_operation("fsync", BLOCK_FILE, handle=handle)
    history.add_operation("kill", killed_mount, at=kill_interval)
    history.add_read(eof=0)
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("is_writer", [False, True])
@pytest.mark.parametrize("error, expected", [(None, {"lost-write"}), ("EIO", set())])
def test_handle_gets_an_error_before_older_bytes(history, is_writer, error, expected):
    old = history.add_write()
    writer, reader = (history.add_operation("open", BLOCK_FILE) for _ in range(2))
    new = history.add_operation("write", BLOCK_FILE, handle=writer, offset=0, length=16)
    history.add_read((0, 16, new), mount="a", handle=reader)
    handle = writer if is_writer else reader
    history.add_read(mount="a", handle=handle, error=error)
    history.add_read((0, 16, old), mount="a", handle=handle)
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("error, expected", [(None, {"lost-write"}), ("EIO", set())])
def test_handle_gets_an_error_before_a_record_vanishes(history, error, expected):
    append = history.add_append(sync=None)
    add_read = partial(history.add_operation, "read", APPEND_FILE,
                       handle=history.add_operation("open", APPEND_FILE))
    add_read(offset=0, runs=[(0, 30, append)], eof=30)
    add_read(offset=30, runs=[], eof=30, error=error)
    add_read(offset=0, runs=[], eof=0)
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("sync, kinds, expected", [
    ("close", ["fsync"], set()), ("close", ["fsync", "fsync"], {"availability"}),
    ("close", ["read"], {"availability"}),
    (None, ["read"], set()), (None, ["stat"], {"availability"})])
def test_lost_write_explains_only_its_own_reports(history, sync, kinds, expected):
    history.add_write(sync=sync, sync_error="EIO")
    history.add_fault(at=(0, 10), errors="writes")
    for kind in kinds:
        history.add_operation(kind, BLOCK_FILE, error="EIO",
                              handle=history.add_operation("open", BLOCK_FILE))
    assert history.find_broken_promises(allow_errors=False) == expected


@pytest.mark.parametrize("lost_offset, call, is_allowed", [
    (5000, {"offset": 5008, "length": 8}, True), (5000, {"offset": 0, "length": None}, True),
    (5000, {"offset": 0, "length": 5000}, False), (5000, {"offset": 5016, "length": None}, False),
    (5000, {"offset": 0, "length": 4104, "method": "sendfile"}, True),
    (5000, {"offset": 0, "length": 4096, "method": "sendfile"}, False),
    (20000, {"offset": 16384, "length": 8}, True), (20000, {"offset": 0, "length": 16384}, False),
    (16376, {"kind": "seek"}, True), (16368, {"kind": "seek"}, False)])
def test_lost_write_fails_only_reads_of_its_range(history, lost_offset, call, is_allowed):
    history.add_write(0, 16384)
    handle = history.add_operation("open", BLOCK_FILE)
    history.add_write(lost_offset, sync=None)
    history.add_fault(at=(20, 30), errors="all")
    history.add_operation(**{"kind": "read", **call}, subject=BLOCK_FILE, error="EIO",
                          handle=handle)
    assert history.find_broken_promises(allow_errors=False) == (
        set() if is_allowed else {"availability"})


@pytest.mark.parametrize("fault_offset, expected", [(4096, {"P2"}), (8192, set())])
def test_lost_write_fails_only_its_own_pages_of_a_mapping(history, fault_offset, expected):
    saved = history.add_write(0, 16384, mount="c")
    handle = history.add_operation("open", BLOCK_FILE)
    history.add_write(9000, sync=None)
    history.add_fault(at=(20, 30), errors="writes")
    history.add_read((0, fault_offset, saved), mount="a", handle=handle, method="mmap",
                     length=16384, eof=fault_offset)
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("offset, expected", [(59, set()), (60, {"availability"})])
def test_lost_append_fails_no_read_of_later_records(history, offset, expected):
    history.add_append()
    handle = history.add_operation("open", APPEND_FILE)
    history.add_append(sync="close", sync_error="EIO")
    history.add_fault(at=(0, 30), errors="writes")
    history.add_append(mount="c")
    history.add_operation("read", APPEND_FILE, error="EIO", handle=handle, offset=offset)
    assert history.find_broken_promises(allow_errors=False) == expected


@pytest.mark.parametrize("fault_end, killed_mount, expected", [
    (15, "b", {"availability"}), (15, "a", set()), (30, "b", set())])
def test_handle_outlives_a_fault_unless_its_mount_was_killed_or_evicted(
        history, fault_end, killed_mount, expected):
    handle = history.add_operation("open", BLOCK_FILE)
    history.add_operation("kill", killed_mount, at=(10, 11))
    history.add_fault(at=(10, fault_end), mounts=["a", "b"])
    history.add_read(mount="a", handle=handle, error="ESTALE")
    assert history.find_broken_promises(allow_errors=False) == expected


@pytest.mark.parametrize("size, expected", [(8, {"P2"}), (24, set()), (40, {"P2"}), (48, set())])
def test_truncate_in_progress_explains_only_its_own_size(history, size, expected):
    history.add_mutation("truncate", size=8, mount="b", sync=None)
    history.add_write(32, 16)
    history.add_stat(size=size)
    history.add_mutation("truncate", size=24, mount="b", sync=None, at=(5, 100))
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("kind, values, expected", [
    ("getcwd", {"absolute_path": "/mnt/history/working0"}, set()),
    ("getcwd", {"absolute_path": "/mnt/history/working1"}, {"namespace"}),
    ("getcwd", {"error": "ENOENT"}, {"availability"}), ("open", {"error": "ENOENT"}, {"namespace"}),
    ("remove", {"is_refused": True}, set()), ("remove", {}, {"namespace"})])
def test_nonempty_working_directory_keeps_its_path(history, kind, values, expected):
    history.add_operation(kind, "working", path="working0", **values)
    assert history.find_broken_promises(allow_errors=False) == expected


@pytest.mark.parametrize("kind, subject, seen, expected", [
    ("policy set", BLOCK_FILE, "capacity", set()),
    ("policy set", BLOCK_FILE, "archive", {"policy"}),
    ("policy set", APPEND_FILE, "capacity", {"policy"}),
    ("policy attribute", BLOCK_FILE, "archive", {"policy"}),
    ("job", "data/1", "archive", set()), ("job", "data/1", "capacity", set()),
    ("job", "data/1", "mirror", {"policy"}), ("policy unset", "data/1", "mirror", set())])
def test_policy_follows_its_last_explicit_change(history, kind, subject, seen, expected):
    history.add_operation("policy unset", "data/1")
    history.add_operation("migrate", "data/1", policy="archive")
    history.add_operation(kind, subject, policy="capacity")
    history.add_operation("getpolicy", BLOCK_FILE, "b", policy=seen)
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("policy, seen, expected", [
    ("created", "created", set()), ("created", "mirror", {"policy"}),
    ("archive", "created", {"policy"})])
def test_unset_allows_only_the_moves_of_the_rules(history, policy, seen, expected):
    history.add_operation("migrate", "data/1", policy=policy)
    history.add_operation("policy unset", "data/1")
    history.add_operation("getpolicy", BLOCK_FILE, "b", policy=seen)
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("states, path, error, expected", [
    ([True], QUOTA_FILE, "EDQUOT", set()), ([True], QUOTA_FILE, "EIO", {"availability"}),
    ([True], BLOCK_FILE, "EDQUOT", {"availability"}),
    ([True, False], QUOTA_FILE, "EDQUOT", {"availability"})])
def test_quota_refuses_only_its_owner_while_it_is_exceeded(history, states, path, error, expected):
    for is_exceeded in states:
        history.add_operation("quota", is_exceeded=is_exceeded)
    history.add_write(subject=path, at=(20, 21), sync_error=error)
    assert history.find_broken_promises(allow_errors=False) == expected


@pytest.mark.parametrize("start, delays_metadata, expected", [
    (3, False, set()), (9, False, {"quota"}), (9, True, set()), (20, True, {"quota"})])
def test_quota_applies_soon_after_the_shards_are_reachable(history, start, delays_metadata,
                                                           expected):
    history.add_operation("quota", is_exceeded=True)
    history.add_fault(at=(3, 10), delays_metadata=delays_metadata)
    history.add_operation("grow", QUOTA_FILE, at=(start, start + 1))
    assert history.find_broken_promises(allow_errors=False) == expected


@pytest.mark.parametrize("user, is_granted, expected", [
    (1, False, set()), (2, True, set()), (1, True, {"access"}), (2, False, {"access"})])
def test_access_follows_the_last_acl(history, user, is_granted, expected):
    for reader in (1, 2):
        history.add_operation("setacl", "access/1-file0", reader=reader)
    history.add_operation("access", "access/1-file0", "b", user=user, is_granted=is_granted)
    assert history.find_broken_promises() == expected


@pytest.mark.parametrize("kind, values, expected", [
    ("detect", {"error": "timeout"}, "health"), ("rebuild", {"error": "timeout"}, "health"),
    ("resume", {"error": "timeout"}, "space"), ("verify", {"damaged_files": ["7"]}, "P1"),
    ("cancel", {"state": "running", "had_ended": True}, "policy"),
    ("cancel", {"state": "done"}, "policy"),
    ("account", {"reported": [[1, 2]], "expected": [[0, 2]]}, "quota")])
def test_no_fault_excuses_a_wrong_reaction_of_the_cluster(history, kind, values, expected):
    history.add_operation(kind, **values)
    history.add_fault(errors="all")
    assert history.find_broken_promises() == {expected}


def test_memory_table_shows_the_trend_of_each_role():
    samples = [Operation(index, "memory", "", "", 60 * index, values={"bytes": {
        "ssd-0/1": (10 + index) << 20, f"ssd-1/{index}": 99 << 20}}) for index in range(60)]
    assert memory.format_memory_table(samples)[1].split() == (
        "ssd MiB 59 min 14 24 34 44 54 64 +60/h peak 99".split())
