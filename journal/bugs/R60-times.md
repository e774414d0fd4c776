# R60: mtime goes back, and explicit times are replaced

**Found by.** Independent model-run tests of the mount and of real programs, and a check of recorded
histories.

**Symptom.** A late commit lowered the mtime of another mount's later write. An earlier read or mapped
store replaced an explicit time. `copy_file_range` left the source's atime.

**Cause.** Commits and batched access times were applied without regard to their order with other calls.

**Fix.** A write and an access carry the inode version that their mount knew, and an inode records the
version of its last explicit times. A commit behind a later write
advances both times (T1). An explicit
mtime first writes dirty pages back. A copy records an access.

**Option rejected by reasoning.** Comparing only clocks lets a mount with a wrong one freeze the mtime.

**Not changed.** `readlink`, and `O_DIRECT` reads without rules, still leave atime.

**Test.** `tests/regressions/names/test_times.py`, and `test_timestamps.py` beside it.

**Cost.** Reasoned: up to two more fields in an inode. `utimensat` drops the pages of a file that may
have mapped stores.
