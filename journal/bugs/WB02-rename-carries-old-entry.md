# WB2: after its own rename, a mount opens the replaced file

**Found by.** An independent model-run retest of the fix for [RM6](RM06-colliding-renames.md), which caused it.

**Symptom.** One mount replaced `job` while another renamed it. That one then opened the old, unlinked file by the new name, and lost a
synced append in 7 of 1,643 rounds.

**Cause.** The kernel moved its outdated entry, with its timeout, out of the directory that had the walk barrier.

**Fix.** A rename that has moved another inode than the kernel's returns only after that timeout.

**Test.** `test_rename_of_just_replaced_file_shows_replacement` in `tests/regressions/names/test_competing_renames.py`.

**Cost.** In an independent model-run retest (WF4), such a rename took 240 ms instead of 10, and delayed the mount's other renames between
directories: 400 claims of just-replaced files took 110 s instead of 16.
