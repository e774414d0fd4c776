# M13: `IORING_OP_CLOSE` could still leave bytes unsaved

**Found by.** A model-run review of the fix for [N11](N11-io-uring-close.md).

**Symptom.** After that close had completed, another mount read the old bytes, or a kill of the mount lost the new ones.

| Cause | Fix |
|---|---|
| A write checked for a closed descriptor before it queued its bytes, so a concurrent FLUSH missed them | It checks afterwards |
| A linked open runs as task work, inside any system call of its thread | Only a call of the `open` family gives a buffered handle |
| The thread that had submitted a write was blocked in `write` on a pipe, which counted as this write's call | The call's file and range must match |

A submitter that overwrites the same bytes through a second handle at that moment is still not detected. That handle's `close`
saves both writes (reasoned).

**Test.** `tests/regressions/mount/test_ring_close.py`, one for each cause.

**Cost.** After a FLUSH, each write reads a second file of `/proc`. A 32-bit caller's writes are synchronous, like those of
other untraceable callers (reasoned).
