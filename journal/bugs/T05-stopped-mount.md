# T5: a pending rename outlives its mount (open)

**Found by.** An independent model-run retest of the fixes for names, permissions and times.

**Symptom.** A mount got SIGTERM during an outage. Its rename later replaced a file that another mount
had saved.

**Cause.** A stopping mount abandons its commands (R53).

**Tried.** Nothing beyond R53. Waiting at SIGTERM would not cover SIGKILL; the target's shard would have
to refuse a transaction whose caller has gone.

**Test.** `tests/regressions/names/test_abandoned_rename.py`, expected to fail.
