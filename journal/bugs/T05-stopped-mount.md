# T5: a pending rename outlives its mount

**Found by.** An independent model-run retest of the fixes for names, permissions and times.

**Symptom.** A mount got SIGTERM during an outage. Its rename later replaced a file that another mount
had saved.

**Cause.** A stopping mount abandons its commands (R53).

**Fix.** A rename, removal, resize or attribute change carries the entries and inode versions that its call has
read. From format version 3, a shard refuses it if they have changed, and only a running mount repeats it. Waiting
at SIGTERM would not have covered SIGKILL.

A file that another mount keeps changing would starve the call. So a repeated command also passes within a tolerance,
which starts at 10 ms and doubles until it covers a round trip. A mount that died within that time of its
own retry could still overtake another mount's save, until the fix of [RM2](RM02-late-rename-of-open-file.md).

**Mistakes.** The first version measured the tolerance from the mount's clock, so a clock offset moved or widened it.
It now starts at a reading of the leader's clock, and is void under another leader. That version also exempted
`fallocate`, which could add zeros to a file that had been rewritten. A model-run review found both.

**Test.** `tests/regressions/names/test_abandoned_rename.py`, `tests/unit/meta_namespace/observed_state_test.cpp`
and `tests/unit/client_data/late_resize_test.cpp`.

**Cost.** Reasoned: a lookup for each name or record that is not cached, and after a concurrent change two or three
queries and one more commit.
