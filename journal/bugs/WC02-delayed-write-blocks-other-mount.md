# WC2: a delayed page write blocked another mount

**Found by.** An independent model-run retest of the fix of [YM5](YM05-store-after-close.md), which caused it.

**Symptom.** While a mount without depots was in `msync`, another mount's write to that page took 22 s.

**Cause.** The revocation's drop waited for the delayed reply.

**Fix.** A revocation ends the delays of its pages. The write took 0.04 s again.

**Test.** `test_unmapping_without_depots_does_not_block_other_mount` in `tests/regressions/mount/test_closed_mapping.py`.

**Cost.** The unmapping then ends before the save, which is an open case of YM5.
