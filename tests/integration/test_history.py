"""A short run of the history check under random faults; `make fault-test` is the long one."""

import os

import pytest

from harness.history.__main__ import parse_arguments, run_fault_test


@pytest.mark.skipif(os.geteuid() != 0, reason="fault injection needs root")
@pytest.mark.timeout(600)
def test_promises_hold_under_combined_faults(tmp_path):
    report = run_fault_test(tmp_path, parse_arguments(
        ["--duration", "25s", "--combined", "1", "--rate", "25"]))
    assert not report.violations, report.format_text()
    assert report.has_audit and report.fault_counts["combined"]
    for kind in ("write", "append", "fsync", "read", "stat", "rename", "lookup", "migrate", "show"):
        assert report.success_counts[kind], f"no {kind} succeeded"


@pytest.mark.skipif(os.geteuid() != 0, reason="fault injection needs root")
@pytest.mark.timeout(600)
def test_backup_snapshots_and_trash_keep_their_promises_under_faults(tmp_path):
    report = run_fault_test(tmp_path, parse_arguments(
        ["--duration", "15s", "--combined", "0", "--rate", "15", "--snapshots", "--archiver"]))
    assert not report.violations, report.format_text()
    assert report.has_audit and report.fault_counts["restore"]
    for kind in ("restore", "change_immutable"):
        assert report.success_counts[kind], f"no {kind} succeeded"
