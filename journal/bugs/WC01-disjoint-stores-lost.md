# WC1: an outage lost one of two jobs' disjoint stores

**Found by.** An independent model-run retest of the fix of [YM5](YM05-store-after-close.md), which caused it.

**Symptom.** Two jobs on two mounts stored to separate halves of a page, and exited during a metadata outage of 3 s. One job's bytes were lost in 24 of 24 files.

**Cause.** Stores that were unsaved at a RELEASE without a lease were dropped at a conflict, and a mapping commits whole pages.

**Fix.** That rule is removed, which reopens its case of YM5. It lost bytes of programs that had no successor.

**Test.** `test_unmapping_after_lapse_of_lease` in `tests/regressions/mount/test_closed_mapping.py`.

**Cost.** That case.
