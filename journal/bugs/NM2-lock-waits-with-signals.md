# NM2: signals hid a deadlock and interrupted a free lock

**Found by:** an independent, model-run test.

**How it showed:** A cycle of locks on two shards never got `EDEADLK` while one waiter had an interval timer. A blocking call
on a free lock could fail with `EINTR` (NM3).

**Cause:** Each repetition of an interrupted call was a new wait, and shard 0 needs three reports of one. On a recently
contended file, the first request was a wait for a turn, which a signal ended.

**Fix:** The same request of the same owner within 100 ms continues the wait, with its ID and age, unless the owner has
unlocked anything. A call that is interrupted before it has seen a conflict tries the lock once.

**Test:** `tests/regressions/mount/test_deadlock_with_timer.py` and `test_free_lock_with_timer.py`.
