# NO8: a maintenance window could not be extended while a shard was unavailable

**Found by:** an independent, model-run test.

**How it showed:** `maintenance start` failed after 60 s.

**Cause:** Its preview required every shard.

**Fix:** A shard that does not answer within 5 s makes the counts lower bounds. `depot remove` still refuses then.

**Test:** `tests/regressions/operations/test_maintenance_during_shard_outage.py`.
