# YM5: the stores of a closed file can replace a later write (open)

**Found by.** An independent model-run test of the client. Its other case is [YC1](YC01-write-of-dead-job.md).

**Symptom.** A program maps a file, closes it, stores and exits without `msync`. On a slow tier, those bytes replace what another mount
has saved after the exit.

**Cause.** The pages follow the last FLUSH, and nothing waits for the RELEASE that saves them.

**Failed attempt.** A build saved each page of such a handle before its reply, and passed the test on Linux 7.3. But a WRITE does not say
that it comes from an unmapping. `msync` of 2,048 separate pages took 12 s instead of 0.08 s. While the mount was cut off from the depots, another
mount's write waited 22 s instead of 0.01 s, so one mount's fault would stop the others (one run each, on a loaded machine). Linux 6.12
ends a page's write-back before that reply anyway.

**Rejected by reasoning.** YC1's condition: two programs that store to separate ranges on two mounts and exit would lose bytes without any fault.

**Test.** `tests/regressions/mount/test_killed_writer.py`, an expected failure.
