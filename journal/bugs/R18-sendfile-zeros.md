# R18: `sendfile` returned zeros from a shared log

**Found by.** An independent model-run history check.

**Symptom.** A follower of a log with three or more appending mounts read zeros.

**Cause.** A probe gave the kernel a newer size than its last page had.

**Fix.** Every reply for a file with pages first validates them against its own record. A fill that ends early
waits until the kernel's size is that small.

**Still open.** If two mounts keep truncating and extending the file, `sendfile` still returns zeros: in 0.01
to 0.07% of the calls of a stress test, or up to 3% with stores on both mounts, against 50 to 75% at 17f7a9b.
Calls then also stall for 1 to 3 s. Limiting sizes from older records and validating before a truncation's
reply did not end it. The kernel ignores sizes during a truncation, and a fill stops waiting after 1 s; the
remaining cases were not traced.

**Test.** `tests/regressions/mappings/test_sendfile_during_appends.py`; an expected failure in
`test_blocked_drops.py`.

**Cost.** `stat` can wait for a drop (reasoned).
