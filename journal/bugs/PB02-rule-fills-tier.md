# PB2: a rule gave files the policy of a tier that could not hold them

**Found by.** An independent model-run test. Appends to those files gave `ENOSPC`, although their bytes were on a tier with space.

**Cause.** A move changes the file's policy at once. Its size was checked only for a rule whose destination had a watermark.

**Fix.** Every move, also an eviction, must fit beside all shards' queued moves: below `max_fill` or the high watermark, and within
the bytes that the policy can still place.

**Rejected by arithmetic.** Filling up to the reserve of migrations leaves 3.5% of a small tier for writes, and 0.7% of a large one.
In the test, the five files that would then move need 22 MiB for their appends, and would have 15 MiB.

**Cost.** By default, rules leave a tenth of a tier unused. Each pass first asks every shard for its queues, so a shard that is down
delays each pass by a few seconds, and holds back files that exceed a shard's share of the space.

**Tests.** `test_rule_keeps_files_writable_when_destination_fills`; `TierWithoutWatermarkIsFilledOnlyToMaxFill`.
