# CN7: a waiting rename blocked other mounts' reads

**Found by.** An independent, model-run test.

**Symptom.** While a rename between shards waited for a namespace repair, another mount's reads of its names took 3, 9 and then 27 s.

**Cause.** The mount repeated the refused command until its intent had expired, took that for a slow shard, and tripled the intent's timeout.

**Fix.** If a handler has refused the command as busy, and the last attempt took under 250 ms, the command starts over with the same timeout.

**Test.** `tests/regressions/recovery/test_intents_during_repair.py`.

**Remaining.** Such a read still waits for up to 1 s.
