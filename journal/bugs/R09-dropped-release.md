# R9: a failed lock release was never repeated

**Found by.** An independent model-run test of the metadata service, and others of the mount and of real
programs.

**Symptom.** A lock stayed after its holder was killed during a failover, after a close during a 5-minute
outage, or after a call on an evicted handle.

**Cause.** A cancelled or timed-out release was dropped, and one record served an owner under all sessions.

**Fix.** A failed release continues in the background, after the file's bytes, until it succeeds or its
session ends. The owner's ID can be reused, so its next request waits for that. An explicit unlock repeats
after a timeout. Records are kept for each session.

**Test.** `tests/regressions/mount/test_lock_release.py` and `test_evicted_handles.py`. The two cases with
an outage of over 5 minutes passed once each, and are too long for the suite.

**Cost.** Up to 1,024 further threads during an outage (reasoned).
