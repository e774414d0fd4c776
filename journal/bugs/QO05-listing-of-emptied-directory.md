# QO5: a restore after `rm -rf tree/* tree` returned an empty directory

**Found by:** an independent, model-run test. Release cba6541 passes it.

**How it showed:** The restore exited with 0, and named the files only on stderr, as another removal. So it did after `find tree -depth -exec rm -rf {} +`.

**Cause:** `rm` lists the directory that it has emptied, and that listing ended its pass.

**Fix:** A listing of an empty directory ends no pass. It separates nothing, since no name is left that could be the directory's contents instead.

**Test:** `tests/regressions/retention/test_restore_after_depth_first_removal.py`.

**QR4:** The retest found that only the dot files returned if `*` had omitted any. By its requests, that `rm` equals a program that removes a stale journal and later its database. So the mount now goes by the
process's name: no listing by `rm` ends a pass. The test is `test_restore_beside_dot_file.py`. Another program that does the same still makes two removals.
