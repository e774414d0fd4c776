# QG3: a killed child's dropped write fails its parent's handle

**Found by:** an independent model-run retest of the fix of [QE2](QE02-inherited-handle.md), which caused it.

**How it shows:** A child was killed with an unsaved write, and another mount changed the file. In 3 of 5 runs, every later `write`,
`fsync` and `close` of the parent on their shared handle gave `EIO`.

**Cause:** An abandoned write is lost like any other, and a loss fails all handles that are open at that time.

**State:** Open; no fix was attempted. QE2's fix stays, since the write used to replace the other mount's saved bytes without an error.

**Test:** `test_parent_writes_after_loss_of_killed_child` in `tests/regressions/mount/test_killed_writer.py`, an expected failure.
