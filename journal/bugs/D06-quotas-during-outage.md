# D6: quotas stood still while any shard was down

**Found by.** A model's reading of `quotas.cpp`, then a trial with two shards.

**Symptom.** A new, raised or removed quota had no effect on the available shards.

**Cause.** Shard 0 skipped a pass that lacked any shard's usage.

**Fix.** It counts such a shard with its last usage, and probes it apart from the passes. Without a last
usage, it infers one from the allowances, once.

**Failed attempt.** At first, allowances could then only fall. An independent model-run retest (RD1) got
`EDQUOT` with no file left, after creating and deleting files on another shard.

**Test.** `tests/regressions/data/test_quota_during_outage.py`.

**Cost.** 24 bytes for each quota and shard on shard 0's leader (reasoned).
