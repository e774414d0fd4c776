# QD1: `quota set` returned before the quota applied

**Found by.** An independent model-run retest.

**Symptom.** Right after a quota of 8 MiB was set, 5 of 8 files of 30 MB were saved whole, on one shard.

**Cause.** The command only stored the quota. The shards got their allowances at the next pass, up to 0.5 s later.

**Fix.** The command also waits for a pass. Through an older mount or metadata node it cannot, and returns as before.

**Test.** `tests/regressions/data/test_quota_enforcement.py`.

**Cost.** The command waits for pending deletions, at most 2 s, and for a pass over all quotas (reasoned).
