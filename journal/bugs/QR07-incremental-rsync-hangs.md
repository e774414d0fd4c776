# QR7: `incremental-rsync` never ended after a failed open of a hard-linked file

**Found by:** an independent, model-run retest. Release cba6541 has it too.

**How it showed:** The mount was killed during a full run. All three processes of `rsync` then stayed in `poll`, in 6 of 6 runs, and never without hard links.

**Cause:** Apparently a deadlock of `rsync` between `--hard-links` and its incremental recursion. Its source was not read.

**Fix:** `--no-inc-recursive`. With it, 24 of 24 runs ended, and each next run gave an equal copy.

**Cost:** `rsync` holds its whole file list in memory, which matters for a full run.

**Test:** `tests/regressions/retention/test_incremental_rsync_beside_killed_mount.py`, a slow race in `make scale-test`.
