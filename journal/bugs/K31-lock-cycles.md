# K31: lock cycles across shards hang (open)

**Found by.** The project's own documents listed it.

**Symptom.** A cycle across shards, or of over 64 owners, gives no `EDEADLK`. Waiters are not served in
order.

**Cause.** Each leader searches only its own waits.

**Tried.** Nothing. A search across shards needs a lock owner's identity across its sessions.

**Test.** `tests/regressions/names/test_lock_conflicts.py` shows the cycle across shards, expected to
fail.
