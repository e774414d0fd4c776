# RT14: a delayed removal bypassed a new trash period

**Found by:** an independent, model-run test.

**How it showed:** A mount that was paused inside `unlink` deleted a file that another mount had seen after `trash enable`.

**Cause:** The mount read the period before its intent, and repeated the command under a new intent without reading it again. The flags of a renamed inode on a third shard had the same mistake.

**Fix:** `CommandSteps::read_dependencies` reads both after the intent. For a claim, it runs after the mark is fixed, and a refused claim returns to `run_command` with the intent that the leader has declared. So no call takes an additional request.

**Rejected by reasoning:** A generation that `trash enable` raises on all shards misses a tree that is moved in. A search by the shard costs each removal a commit.

**Test:** `tests/regressions/retention/test_delayed_removal.py`.
