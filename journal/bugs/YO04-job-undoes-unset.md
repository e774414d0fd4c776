# YO4: an older job undid a later `policy unset`

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** `migrate --recursive` without `--wait`, and then `policy unset --recursive`, both succeeded. Files that
the scan reached afterwards were explicit again, so no rule moved them.

**Cause:** The fix of [R66](R66-policy-order.md) ordered only `policy set` against jobs. `unset` did nothing to a file
that was not explicit yet.

**Fix:** `unset` records the last job too, in each inode. Such a job still migrates the file, but leaves it to the
rules, which is the result of the two commands in sequence.

**Wrong guess:** R66's fix let `unset` withdraw the order of an explicit choice too, and a unit test asserted that. An
independent model-run retest (QD2) then had an older job take a file from four copies to two. In sequence, `unset` changes no
policy, so that job now fails as superseded. The two orders have separate fields, and the test asserts the opposite.

**Test:** `test_older_job_does_not_undo_unset` in `tests/regressions/jobs/test_changes_during_scan.py`.

**Cost:** Reasoned: `unset` waits for shard 0, as `set` does, and rewrites each inode once after every new job.
