# VC1, VC2: a hidden size gave `EIO` and misplaced locks

**Found by.** An independent, model-run test. VC1 came from the second fix of [K18](K18-stale-without-lease.md); cba6541 has VC2.

**Symptom.** After a pause of 0.8 s (VC1), or around a metadata outage (VC2), `sendfile` and `copy_file_range` in a read-only file's last page gave `EIO`. A lock relative to `SEEK_END` landed at 2^62, and so excluded
nobody. After a pause this lasted until the next request that used the size.

| Cause | Fix |
|---|---|
| The resumed mount read the watchdog's mark only when it next used that size | It checks for marks every 100 ms, and the periodic check then lowers the size |
| A short fill waits for a walk that lowers the size. That walk waits for the fill's page, so a second one confirms the size. But if the first was the name's first lookup, the second waited for it in `d_alloc_parallel` (reasoned; the fix bears it out) | Successive walks use four names of the file |
| The kernel resolves a lock's `SEEK_END` from its own size, without a request | A lock within 1 TiB of a size that was hidden moves to the true end. The hidden size is no longer near a round number, so that an explicit lock at 2^62 stays where it is |

**Rejected.** Undoing the watchdog's hiding. VC2 needs the last two fixes anyway, and a paused mount would again report a false end of file.

**What remains.** `statx` with `AT_STATX_DONT_SYNC` reports the hidden size during the fault, and until the check after it. A lock whose distance from `SEEK_END` exceeds 1 TiB is still misplaced then, and an explicit one
within 1 TiB of that size is moved.

**Test.** `tests/regressions/mount/test_hidden_size_after_pause.py`.

**Cost.** One walk for each hidden file after a pause, and up to three more dentries for a file whose size a fill lowers. Not timed.
