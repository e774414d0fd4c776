# J40: another user's `syncfs` took the report of a closed file's loss

**Found by.** The review of [M2](M02-syncfs-report.md), which left it as a limit.

**Cause.** The mount had one count of reports, and remembered users only through their open handles.

**Fix.** It also keeps the cause for each user whose writable handle was open at a loss, until that user's next `syncfs`.

**What remains.** A restart of the mount keeps only the one report for the next caller, and each file's own.

**Test.** `test_other_user_does_not_take_report_of_closed_file` in `tests/regressions/mount/test_syncfs.py`.

**Cost.** One entry for each such user.
