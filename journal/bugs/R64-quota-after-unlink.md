# R64: a write just after `rm` gets `EDQUOT`

**Found by.** An independent model-run test of commands, jobs and quotas.

**Symptom.** With no file left, 12 MiB exceeded a quota of 20 MiB for 0.4 s.

**Cause.** An unlinked file counts until every mount has reported it closed.

**Fix.** For 2 s after its own removal, rename or truncation, a mount repeats a command that gets
`EDQUOT`. Ending the charge at the unlink would let open, unlinked files escape the quota.

**What remains.** A removal on another mount, or a deletion that a silent mount delays, still gives the
error.

**Test.** `tests/regressions/names/test_quota_after_unlink.py`.

**Cost.** Reasoned: on a mount that removes files, a true `EDQUOT` comes up to 2 s later, after about 30
refused log entries.
