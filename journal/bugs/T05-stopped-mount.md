# T5: a pending rename outlives its mount

**Found by.** An independent model-run retest of the fixes for names, permissions and times.

**Symptom.** A mount got SIGTERM during an outage. Its rename later replaced a file that another mount
had saved.

**Cause.** A stopping mount abandons its commands (R53).

**Fix.** A destructive command carries the entries and inode versions that its call has read, and a late one is
refused if they have changed. Waiting at SIGTERM would not have covered SIGKILL. The cost is not measured.
A review doubts, without a reproduction, that skewed clocks and a late `fallocate` are covered.

**Test.** `tests/regressions/names/test_abandoned_rename.py`.
