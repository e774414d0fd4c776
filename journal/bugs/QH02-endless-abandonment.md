# QH2: `--abandon-missing-shards` waited without end

**Found by:** an independent model-run retest of the fix of YO2, which caused it.

**How it showed:** A shard that a recovered map lacked still had one replica. The command had not returned after 60 s.

**Cause:** A shard is rightly not founded while a node has a replica of it, or does not answer. The command polled without a timeout.

**Fix:** It fails after 30 s, and names the shard and the steps: start the nodes, and recover that replica. It cannot discard the
replica itself, since that may hold the only metadata of files.

**Test:** `test_abandonment_names_a_shard_that_cannot_be_founded` in `tests/regressions/recovery/test_map_changes_after_restore.py`.

**Cost:** None.

**Lead:** The command accepted the rollback before a missing shard returned. That was [QH3](QH03-returning-shard.md).
