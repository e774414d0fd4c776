# K35: stalls longer than a cache lease (open)

**Found by.** It was already a documented limit.

**Symptom.** A lock call, even a non-blocking one, waits 5 to 7 s for a paused mount that holds the file's
delegation. A leader with a frozen disk stalls its shard for about 11 s, and a slow leader keeps leading.

**Cause.** The recall must outlast a failover, since a shorter one would report a conflict that does not
exist. The documented bounds cover killed and paused leaders, and except the delegation. No answer is wrong.

**Attempts.** None.

**Test.** `tests/regressions/mount/test_open_limits.py`, an expected failure for the lock call.
