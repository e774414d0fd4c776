# R58: a mount serves old names during its own rename (partly fixed)

**Found by.** An independent model-run test of the metadata core, and one of the mount.

**Symptom.** The renaming mount read the replaced file after another mount had synced the new one. A
mount whose rename lost a race still found the old name (34 of 1,450).

**Cause.** A shard revoked nothing from the caller, and a mount acknowledged at once any revocation of a
name that it was changing.

**Fix.** For 400 ms after a rename, another mount's first lookup revokes its names from the caller. A
mount bypasses its cache for a command that is over 100 ms old. A revocation names the session of its
transaction, and only one's own is acknowledged early.

**Mistake.** The first version dropped that session on receipt, so every cross-shard rename took 280 ms
instead of under 10. No test failed; a new test's duration showed it.
`LeaseTableTest.HolderLearnsTheOriginOfARevocation` now covers it.

**What remains.** The target's shard of a cross-shard rename finds the caller only by its leases there.
Without one, a process on the renaming mount can find the old name after another mount has found the new
one, until `rename` returns (0 to 2 of 40). A required lease would close this, but by reasoning stalls
each of two mounts that rename to one target for 275 ms; it was not built. A create or unlink has the
same window (reasoned).

**Test.** `tests/regressions/names/test_own_rename_visibility.py`, with an expected failure for the
remainder, and `test_competing_renames.py` beside it.

**Cost.** Reasoned: that first lookup takes a round trip to the renaming mount, up to 275 ms if it is
changing the directory again, or 1.3 s if it is paused.
