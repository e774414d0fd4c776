# CN2: a change of leader reordered the waiters of a lock

**Found by:** an independent, model-run test.

**How it showed:** Waiters that had called 300 ms apart got the lock in orders such as 2, 1, 0 after a failover. So they did
if the holder unlocked during one (RC2).

**Cause:** A request that was sent again kept the age of its first attempt. A new leader gave the turn to the first request
that arrived, and any leader forgot a waiter between two of its requests.

**Fix:** Each attempt carries the current age. For its first 0.5 s, a leader gives no turn for a file whose waiter is older
than the term. A waiter that has been answered after 0.8 s keeps its position for 100 ms.

**Cost:** A contended lock passes up to 0.6 s later after a failover.

**Limit:** A mount that is paused, or that reaches the new leader later than that, still loses its position.

**Test:** `tests/regressions/mount/test_lock_order.py` and `test_lock_order_after_failover.py`.
