# PM4, NL3, J52: a limit's delays under kernel locks, and mapped writes

**Found by:** independent, model-run tests (PM4, NL3), and reading (J52).

**How it showed:** One write of 16 MiB at 1 MB/s blocked root's rename of the file for 14 s, and with it the directory. Thirty-two threads that created files at 2 operations a second blocked
root's read in that directory for over 10 s. Stores through a mapping were not limited.

**Cause:** The delay of 1 s applies to each request, and the kernel holds a lock across a call's requests. A thread that waits for that lock sends nothing. Write-back has no user.

| Option, compared on paper | Outcome |
|---|---|
| At most 1 s for each write call | `dd bs=1G` would evade any limit |
| A short write | Breaks programs that expect complete writes to files |
| Scan `/proc` for threads that wait for a lock | Does not show which lock |
| Delay the `close` after a create | Nothing follows `mkdir` or `unlink`, and `close` releases locks |
| Delay write-back | Other mounts' changes wait for it, and it fills the shared background queue |

**Fix:** `LockHolderDelays` ([rules](../../docs/internals/load.md#limits)). A long write stops waiting once another thread may wait for its lock. A directory change waits in the search check, which precedes the lock.
Write-back takes the tokens of the file's only user.

**Tests:** `tests/regressions/mount/test_limited_long_write.py`, which now asserts an order instead of 4 s, and `test_limited_creates_delay_no_other_user`. Both also check that the limit still applies.

**Cost:** An `ls -l` frees the rest of a long write from its delay. A thread's minimum is one change of a directory a second instead of one request. Every search of such a directory sends a GETATTR, which takes a token.
In one run each at 20 operations a second, the user's creates fell from 8.6 to 5.2 a second, and renames from 7.4 to 3.1.

**Remaining:**
- A waiter whose lookup precedes the write's first delay is not noticed, nor is any if the writer cannot be traced.
- A mapping's cached pages can still be written at any rate without `msync`, and one `msync` of any size a second passes.
- A prefetch has no bandwidth limit. It is not a job, and so has no rate that a migrator could apply; not attempted.
- A load that starts on many mounts exceeds the limit until their next reports. Otherwise each mount would ask shard 0 before a user's first call, or idle mounts would hold shares.
