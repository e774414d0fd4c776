# NL2, NL6: a blocked notification stopped other lookups and invalidations

**Found by.** An independent, model-run test.

**Symptom.** While a lookup waited for an unavailable shard, another mount's change in the same directory made every uncached name there hang (NL2). With 128 such
changes, writes to unrelated files that the mount had open hung too (NL6).

**Cause.** The entry's notification waits for the directory's lock exclusively, and later lookups queue behind it. It ran on the threads that also drop pages.

**Fix.** `EntryNotifier` has threads of its own, and one for each directory. It holds a notification back while a lookup in that directory has run for over 0.5 s.
The revocation completes with the entry's timeout, as it did while the notification was blocked.

**Test.** `tests/regressions/names/test_lookups_behind_change.py` and `test_blocked_invalidations.py`.

**Cost.** Each LOOKUP takes one more mutex twice.

**Remaining.** A local change in the directory still waits for the lock, with later lookups behind it, and so does a notification in the lookup's first 0.5 s. A LOOKUP
that answered without the inode's shard would avoid all of these, but would give the kernel a false size and owner.

For the same reason, a limited user's creates still delay others' lookups in that directory (NL3): the delay precedes a request that holds the lock exclusively. Without that
delay, a user who only creates files would have no limit.
