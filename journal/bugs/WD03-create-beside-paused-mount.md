# WD3: a create gave `EIO` beside a paused mount

**Found by.** An independent model-run retest of the fix for [UC4](UC04-repeated-create.md), which caused it.

**Symptom.** While its reply waited for a paused third mount, a second one removed the new file. The `open` gave `EIO` in 6 of 12 cases.

**Cause.** The mount kept the file for only 0.5 s, and the reply waits for a cache lease of 1.25 s.

**Fix.** It keeps the file for 3.6 s, which can delay deletions by as much. [WF3](WF03-create-beside-quota-refresh.md) was a gap in that fix.

**Test.** `test_create_that_waits_for_paused_mount_opens_its_removed_file` in `tests/regressions/names/test_job_claims.py`.
