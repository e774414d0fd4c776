# R48: an overwrite was dropped with a write past the quota

**Found by.** An independent model-run test of the client.

**Symptom.** `fsync` gave `EDQUOT`, and the overwrite was not saved.

**Cause.** Both shared a commit, which was dropped whole.

**Fix.** After `EDQUOT`, batches commit singly and are split at the saved size. Up to 16 ranges below it
are bisected, to find the writes into holes.

**Still open.** Over 16 ranges below the size are dropped together, with an error, if one fills a hole.
Unbounded bisection was not tried: each refused commit can wait 2 s.

**Test.** `tests/regressions/data/test_overwrite_at_quota.py`.

**Cost.** A refused batch is uploaded again in parts (reasoned).
