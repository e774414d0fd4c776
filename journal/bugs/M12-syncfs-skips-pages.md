# M12: `syncfs` could skip stores in mappings

**Found by.** A model's attempt at the rest of [K8](K08-syncfs.md), on Linux 7.3.

**Symptom.** While the kernel's request queue was congested, stores from before a successful `syncfs` were
lost when the mount was killed.

**Cause.** The handler assumed that the kernel had written all pages back. With `SB_I_NO_DATA_INTEGRITY`,
`sync_inodes_sb` returns at once. Only an opportunistic pass remains, and `sync` does not wait for that.

**Fix.** The handler writes back the pages of each file that may have stores.

**Test.** `tests/regressions/mount/test_syncfs.py`, which lowers the congestion threshold. `sync` was not run.

**Cost.** One `open` and `sync_file_range` for each such file (reasoned).
