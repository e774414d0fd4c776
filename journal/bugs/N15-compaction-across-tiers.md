# N15: compaction left a tier that had its reserve

**Found by.** An independent model-run test of the core.

**Symptom.** With 120 shards, fragments of a full tier went to another tier.

**Cause.** After 10 s without space, compaction took the reserve for missing. Depots free space only at
renewals, there every 30 s.

**Fix.** It waits ten renewal intervals.

**Test.** `tests/regressions/data/test_compaction_across_tiers.py`.

**Cost.** A large tier without its reserve waits up to 5 minutes (reasoned).
