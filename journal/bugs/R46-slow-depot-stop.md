# R46: a depot took up to 31 s to stop

**Found by.** The history check, with seed 4127.

**Symptom.** The depot counted as lost during a planned restart.

**Cause.** The final checkpoint waited for the pacer once for each file.

**Fix.** A stop bypasses the pacer, also in transfers that are already waiting.

**Test.** `tests/regressions/data/test_depot_pacing.py`.

**Cost.** The checkpoint competes with other daemons on the device (reasoned).
