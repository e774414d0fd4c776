# WD1: a 32-bit program's rename succeeded on two mounts

**Found by.** An independent model-run retest of the fix for [UC2](UC02-rename-succeeds-twice.md).

**Symptom.** 17 and 105 of 500 jobs were claimed twice.

**Cause.** The mount knew only the native numbers of the rename calls.

**Fix.** It knows the i386 numbers too, at no cost.

**Test.** `test_equal_32_bit_renames_succeed_on_one_mount` in `tests/regressions/names/test_job_claims.py`.
