# V6: an outage during the namespace repair blocks the healthy shards

**Status:** Open. No fix was attempted.

**Found by:** an independent model-run review, by reading the code.

**How it showed:** After `meta recover` of shard 0, shard 1 lost its majority while the repair ran. On shard 2, a create
succeeded, but `link`, `unlink` and `rename` within one directory each still waited after 25 s. They succeed if the same
outage begins after the repair.

**Cause:** The repair freezes all shards, and only its last step ends the freeze. Its scans need every shard, and it
starts again only once all shards answer.

**Test:** `tests/regressions/recovery/test_outage_during_repair.py`, an expected failure.
