# PR6: a replaced file keeps its link count after an exchange

**Found by.** An independent model-run check of the promises.

**Symptom.** After `RENAME_EXCHANGE` of `a` and `b`, `rename(b, a)` left the replaced file with `st_nlink` 1 for 250 ms (5 of 5).

**Cause.** `RecentLookups` kept the old name of the exchange's second inode, so the fix of [UC2](UC02-rename-succeeds-twice.md) reported
the next rename's target as absent. The kernel then did not know that it had replaced a file.

**Fix.** An exchange records both names. That does not help if another mount has made the exchange (also 5 of 5), so a rename now also
invalidates the attributes of any target that a substitute has hidden.

**Test.** `tests/regressions/names/test_rename_after_exchange.py`.

**Cost.** Reasoned: one notification for a rename with a substitute.
