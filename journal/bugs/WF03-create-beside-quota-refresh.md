# WF3: a create gives `EIO` while another user is over quota

**Found by.** An independent model-run retest of the fix for WD3 (see [UC4](UC04-repeated-create.md)).

**Symptom.** A create's reply waits for a paused third mount, and a second mount removes the new file. If any user of the creating mount is getting
`EDQUOT`, the `open` gives `EIO` (19 of 24). Before UC4's fix it created the file twice.

**Cause.** A quota refresh shortens the wait for all of the mount's creates to 0.3 s, not only for the one that needs the deletions.

**Fix.** The report of open files skips only a create that is itself waiting for the refresh. Its command was refused, so it has no file yet.

**Test.** `test_create_beside_quota_refresh_opens_its_removed_file` in `tests/regressions/names/test_job_claims.py`.
