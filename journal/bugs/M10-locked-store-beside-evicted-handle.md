# M10: a locked store was lost beside an evicted handle

**Found by:** the history check, twice in 20 minutes with seed 4127.

**How it showed:** Just after an eviction, a new handle stored into its mapping under a write lock. The unlock
succeeded, and every mount then read the older bytes.

**Cause:** The fix of M1. While any evicted `O_RDWR` handle is open, page writes went through it, to be lost and
reported. That loss belongs to the old session, so only `msync`, `fsync` and `close` reported it, not an unlock.

**Fix:** A page on which the current session holds a write lock is written under that session. No other mount can
hold that lock, which is what M1 needed. An evicted mapping's store to the same page is then saved too, like any
other unlocked store on that host.

**Other option:** Failing the unlock would be honest, but would stop correct programs for as long as another
process keeps an evicted handle.

**Test:** `test_locked_store_is_saved_beside_evicted_handle` in `tests/regressions/mount/test_evicted_mapping.py`.

**Cost:** One lookup for each page write, only beside an evicted handle.
