# R50: pacing delayed deletion and renewal

**Found by.** An independent model-run test of the depots.

**Symptom.** At 10 MB/s, 1,019 of 1,200 MiB remained after three lease periods.

**Cause.** Truncations were charged by size, on the renewal thread.

**Fix.** A fixed bandwidth exempts maintenance, and a burst of deletions is otherwise paced for 0.5 s.

**Test.** `tests/regressions/data/test_depot_pacing.py`.

**Cost.** A large deletion can delay requests on a file system that discards blocks (reasoned).
