# R58: a mount serves old names during its own rename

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

**Two shards.** The target's shard at first found the caller only by its leases there, and missed it in 0 to 2 of 40
renames. The command now names the caller's session on that shard, and each shard revokes its name from the caller
with or without a lease. The mount caches neither name meanwhile, and a revocation of one waits for the kernel's
timeouts of both. This needs format version 3.

A create or removal had the same window: [T8](T08-own-create-and-unlink.md).

**Test.** `tests/regressions/names/test_own_rename_visibility.py`, and `test_competing_renames.py` beside it.

**Cost.** Reasoned: that first lookup takes a round trip to the renaming mount, up to 275 ms if it is
changing the directory again, or 1.3 s if it is paused.
