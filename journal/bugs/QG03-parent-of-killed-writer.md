# QG3: a killed child's dropped write fails its parent's handle

**Found by:** an independent model-run retest of the fix of [QE2](QE02-inherited-handle.md), which caused it.

**How it shows:** A child was killed with an unsaved write, and another mount changed the file. In 3 of 5 runs, every later `write`,
`fsync` and `close` of the parent on their shared handle gave `EIO`.

**Cause:** An abandoned write was lost like any other, and a loss failed all handles that were open at that time, for good.

**Fix:** The child's exit waits for its write, so nothing is dropped; see [UM2](UM02-growth-after-exit.md). An earlier fix, which reported the loss only once, went with that.

**Test:** `test_parent_writes_after_killed_child` in `tests/regressions/mount/test_killed_writer.py`.

**Cost:** That wait.
