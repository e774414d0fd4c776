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

The local change sends no request before it waits for the lock that would tell it from a lookup, and a waiting writer blocks later readers of an `rw_semaphore`. So the lookup would have to release the lock,
which only its reply does. An `ESTALE` makes the kernel repeat the call only once.

NL3, a limited user's creates, is [fixed](PM4-limited-lock-holders.md).
