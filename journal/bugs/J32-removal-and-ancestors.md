# J32: a removal waits for its ancestors' shards, and `trash disable` was permanent

**Found by:** reading the design.

**Fixed:** `exnode trash reset DIR` removes the directory's own period. It is a reserved value of the period in `set_attributes`, from format version 5.
The test is `test_reset_returns_to_the_parent_period` in `tests/integration/test_trash.py`.

**Not fixed: the wait.** Let an ancestor's shard fail just after it has confirmed either `trash enable` on that ancestor, or the ancestor's rename into a tree with a period, or neither. The other shards
and the mount, once its lease has ended, have the same state in the first and last case, and a copy of all periods on each shard would still miss the second. The right outcomes differ, so the removal must wait or guess.

| Guess | Harm |
|---|---|
| The last known period | Deletes a file that the trash had promised to keep |
| Keep the name, and find the period after the outage | The removal frees no quota, and keeps what `trash disable` was meant to delete. The ancestors may have moved by then, so the period can still be wrong |

Neither was built. A stored period in each directory was [rejected before](../trash.md). A path from the root needs the same shards, so only calls relative to a working directory or descriptor are affected.
The search ends at the first directory with a period of its own.

Its test is `tests/regressions/retention/test_removal_during_outage.py`, an expected failure.
