# DR3: the mount accepted an overwrite of an append-only file

**Found by.** Two independent, model-run tests (also as RT15).

**Symptom.** The shard refused the commit later. That loss discarded a logger's appends, and a store through a mapping was readable until then.

**Cause.** The kernel does not know the flag, so it allows `F_SETFL` without `O_APPEND`, and a writable mapping. The mount left the offset to the shard.

**Fix.** A write or copy below the file's size fails at once. Stores are discarded if the flag was set at the opening of every `O_RDWR` handle; the next `msync` or `fsync` of those handles gives `EPERM`.

**Second fix.** A write without `O_APPEND` at the end was a lost write if another mount's append overtook it. It is now committed before it returns, on the condition that it replaces no bytes, and otherwise gives `EPERM` without an effect. A copy falls back to such writes.

**What remains.** By reasoning, it is still a lost write if another mount leaves a hole at its offset meanwhile. A mapping shows its own stores until their write-back.

**Test.** `tests/regressions/mount/test_append_only.py`.

**Cost.** One commit for each such write, and one more lookup in the mount's cache for each plain write.
