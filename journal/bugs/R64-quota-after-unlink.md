# R64: a write just after `rm` got `EDQUOT`

**Found by.** An independent model-run test of commands, jobs and quotas.

**Symptom.** With no file left, 12 MiB exceeded a quota of 20 MiB for 0.4 s.

**Cause.** An unlinked file counts until every mount has reported it closed.

**Fix.** After `EDQUOT`, a mount has the shards finish their deletions and refresh the allowances, and
repeats the command once. Ending the charge at the unlink would let open, unlinked files escape the
quota. For a silent mount, see XC4.

**Failed attempt.** Repeating the command for 2 s after the mount's own removals missed those of other
mounts, and caused XC1.

**Test.** `tests/regressions/names/test_quota_after_unlink.py`.

**Cost.** Reasoned: a true `EDQUOT` takes one more log entry and a pass over all quotas, at most 2 s.
