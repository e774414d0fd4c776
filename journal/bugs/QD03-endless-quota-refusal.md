# QD3: a create or `chown` past a quota never returns

**Found by.** `tests/integration/test_quota.py`, and an independent model-run retest of the fix for [RM2](RM02-late-rename-of-open-file.md).

**Cause.** The refused command ended its intent. Its repetition after the refresh of the quotas then failed for that reason, and
the mount began again with a new intent.

**Fix.** Only a successful command ends its intent. After a failure, the mount cancels it.

**Test.** That file, and `tests/regressions/data/test_quota_during_outage.py`.

**Cost.** Reasoned: a refresh that outlasts the intent, as during another shard's outage, runs twice.
