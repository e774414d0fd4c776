# R39: jobs made no progress at a low `background_bandwidth`

**Found by.** An independent model-run test of jobs.

**Symptom.** 6 of 256 MiB moved in 150 s, and healthy data was called unreadable.

**Cause.** Migrators abandoned queued requests, which still used the bandwidth.

**Fix.** Those of R36 and R37.

**Test.** `tests/regressions/data/test_fixed_background_bandwidth.py`.

**Cost.** A worker stays with a uniformly slow tier (reasoned).
