# YC1: a dead job's write replaced what its successor had saved

**Found by.** Independent model-run tests of the metadata core (also as YC3) and of the client (YM5).

**Symptom.** A job, or its mount, was killed with unsaved bytes. The job ran again on another mount and synced its file, which
then got the old bytes. A slow tier or one paused depot was enough.

**Cause.** R7's fix let a fatal signal cancel the FLUSH of an exit, and the commits followed unconditionally. A killed mount's
socket also kept sending its last commit.

**Fix.** A commit names the data version that it expects. After one refusal, the file counts as contended, and its commits are
unconditional. A cancelled FLUSH fixes that version for the unsaved writes. A refusal then loses them (at first only after the RELEASE), and the
next `fsync` reports it. The exit waits instead if the file is contended, has another writable handle on the mount, or the
metadata is below version 3. A mount's sockets have a zero `SO_LINGER`, so they discard unsent bytes.

**Rejected by reasoning.** Comparing only the written ranges: a late batch would still extend the rewritten file. Abandoning at the
FLUSH: a killed child would lose the writes of a parent that shares the handle.

**Test.** `tests/regressions/mount/test_killed_writer.py`.

**Cost.** Those waits, which add to [K32](K32-uninterruptible-exit.md). One refused commit when another mount first changes an open file.
A retest found [QE1](QE01-killed-appender.md) and [QE2](QE02-inherited-handle.md).
[UM2](UM02-growth-after-exit.md) then replaced the rule for a killed process: its exit always waits. The rule for a killed mount stays.
