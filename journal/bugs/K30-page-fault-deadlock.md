# K30: a page fault beside appends deadlocked for 1 s

**Found by.** The history check.

**Symptom.** 18 stalls in 20 s, without a fault.

**Cause.** The fill waited for its mount's commit, whose reply waited for a revocation, which waited for the
fill's page.

**Fix.** A commit is answered at once. `fsync`, `close`, an unlock and a truncation wait for the revocations
in a separate query.

**Test.** `test_page_fault_after_own_append_waits_for_no_revocation` in
`tests/regressions/mappings/test_blocked_drops.py`.

**Cost.** One more round trip if another mount has a lease. Measured in three alternating runs against
17f7a9b, on tmpfs without throttling, on 32 shared cores at a load average near 200: such an `fsync` took 3.4
to 5.3 ms instead of 3.6 to 4.5.
