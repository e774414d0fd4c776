# QC3: a file that was opened after an eviction gave `ESTALE`

**Found by.** An independent model-run retest of the fix for [YC4](YC04-eviction-by-one-shard.md).

**Symptom.** In 2 of 24 outages, files that were opened as the network returned lost their writes, with an error.

**Cause.** If the lock's shard reported its eviction last, that fix also closed the other shards' new sessions.

**Fix.** It spares a session that has replaced an ended one since the lock came into doubt.

**Test.** `tests/regressions/mount/test_eviction_by_one_shard.py`.

**Cost.** None (reasoned).
