# VC5: `close`, an unlock and `syncfs` succeeded after the mount had discarded mapped stores

**Found by.** An independent, model-run test. The fix of [DR3](DR03-append-only-overwrite.md) caused it.

**Cause.** Stores to an append-only file were no longer a lost write, so that a logger's appends survive them. Only `fsync` and `msync` of the mapping's own handle reported them.

**Fix.** They count as an unreported loss of the file and of the mapping's user, which discards nothing else. That handle's `close` and unlocks also fail, until its `fsync`.

**Test.** `tests/regressions/mount/test_refused_stores.py`.

**Cost.** If the mapping's process does not call `msync`, a logger's next `fsync` on that mount can receive the report, although its appends are saved.
