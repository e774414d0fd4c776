# K49: some depot faults are detected or repaired late (open)

**Found by.** The documents already admitted it.

**Symptom.** A depot that adds 200 ms leaves health `ok`. A drain can wait for a worker that a limited
copy holds.

**Cause.** The probes' threshold is 3 s, and no worker is reserved for repair. A depot that only some
clients cannot reach is not rebuilt, as documented.

**Fix.** None was tried.

**Test.** `tests/regressions/data/test_known_issues.py`. It shows the latency case only.
