# XC1: refused create stall

**Found by:** an independent model-run test of the core.

**How it showed:** While files were removed on a mount, each create that a quota refused blocked its
directory for 2 s, also for other users.

**Cause:** The first fix of R64 repeated any refused command for 2 s after any removal on the mount.

**Fix:** One refresh of the quotas replaces the repetition; see R64.

**Test:** `tests/regressions/data/test_quota_edges.py`.

## The remainder

That test later failed once with 1.2 s. The kernel holds the directory's lock during a create, so the other user waits for all eight refused ones. While any file awaited
deletion, each refresh waited for the shard's next tick, 100 ms, although the mounts had reported at once. The mount also waited 20 ms before it noticed that the awaited create was
the refused one. So the test ran close to its limit, in the release too.

Three changes were measured together: a refresh waits for no deletion if none of up to 64 unlinked inodes counts against a quota; the last awaited report starts the next round; and the
mount checks for a refused create before it waits. The third row has only the last two. The runs alternated, on 20 cores at a load average of 270 to 350.

| The other user's create, in seconds | Runs | Median of each run | Maximum of each run |
|---|--:|---|---|
| Release 1fbb2f0 | 6 | 0.28-0.36 | 0.50-0.88 |
| Version 4 before the fix | 5 | 0.22-0.47 | 0.62-1.08 |
| Without the wait for a tick | 3 | 0.08-0.17 | 0.24-0.65 |
| With all three | 3 | 0.05-0.10 | 0.11-0.29 |

On 12 quieter cores, three runs each had maxima of 0.33-0.44 s for the release, 0.32-0.33 s before the fix, and 0.01-0.09 s after it. So version 4 had not become slower, although only it passed 1 s.
`UnlinkedInodesTest.QuotaRefresh*` checks the shard's two changes without a clock.
