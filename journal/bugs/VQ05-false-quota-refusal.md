# VQ5: a false `EDQUOT` beside the owner's short-lived files

**Found by:** an independent, model-run retest.

**How it showed:** Four workers each kept creating, syncing and removing a file of 100 kB, in directories on four shards. Under a quota of 600 kB, `fsync` failed for 44 of 1,761 files, and under 400 kB for 145 of 1,625.

**Cause, by reading:** A refused command refreshes the other shards' usage only once. By its second attempt, files that others have since removed count again.

**Not fixed.** [Grants](K50-posix-gaps.md) lowered it to 0 of 162 and 5 of 115, and in longer runs from 52 of 8,052 to 1 of 1,411, but stalled the writers, and were withdrawn.

**Test:** `tests/regressions/data/test_quota_beside_removals.py`, an expected failure in `make scale-test`.
