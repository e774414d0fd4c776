# R6: a lock release through a read-only descriptor hid a loss

**Found by.** An independent model-run test of the client.

**Symptom.** `close` or `LOCK_UN` succeeded at a quota, and the next holder read the old file.

**Cause.** `close` discarded the result of its save, and an unlock counted only the losses during the call.

**Fix.** Each lock owner keeps the file's loss count from its grant, and every release compares it. No
caller sees the RELEASE that ends an `flock` lock, so each `close` of such a description saves the file and
compares too.

**Test.** `tests/regressions/mount/test_lock_release.py`.

**Cost.** Closing a read-only descriptor that holds a lock waits for the file's unsaved bytes (reasoned).
