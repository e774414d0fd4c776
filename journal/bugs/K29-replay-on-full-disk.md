# K29: a depot did not start after a power loss on a full disk

**Found by.** The documents already admitted it.

**Symptom.** Reproduced by deleting unsynced files and filling the disk.

**Cause.** The replay needs space for bytes that only the journal holds.

**Fix.** That of R41. The journal is kept until there is space.

**Test.** `tests/regressions/data/test_full_depot_restart.py`.

**Cost.** Until then, that depot does not serve the affected allocations.
