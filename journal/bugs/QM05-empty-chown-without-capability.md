# QM5: UID 0 without capabilities cleared another user's setuid bits by `chown(-1, -1)`

**Found by.** An independent, model-run test.

**Cause.** The mount takes root's capabilities as given where the kernel has checked them. It checks nothing for this call.

**Fix.** The mount reads `CAP_FOWNER` of such a caller.

**Test.** `tests/regressions/names/test_empty_chown_without_capability.py`.

**Cost.** One read of `/proc` for that call on a file with such bits.
