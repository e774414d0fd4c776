# K40: one user can delay others (no broken promise)

**Found by.** It was already a documented limit.

**Symptom.** 4,608 blocked background requests fill the kernel's queue for all users of a mount. One
client's flood of commands raises others' write p99 from 8 to 66 ms.

**Assessment.** Both are delays, with no loss or wrong answer. The kernel has one queue for a connection,
which the documented isolation excepts. No latency bound is promised beside another client's load.

**Trial.** With the connection's `max_background` lowered to 32, one user's 32 read-aheads from a paused depot blocked
another user's page fault on a healthy tier for over 10 s; 16 did not. The flood of commands was not run again, and
had no attempt at a fix.

**Failed attempt.** Without `FUSE_CAP_ASYNC_READ`, page fills bypass the queue, and that page fault was served beside 32
blocked read-aheads. But `test_page_fault_without_depots_does_not_hold_other_mounts` and
`test_mapping_on_isolated_mount_is_not_stale` failed, and the test below hung, as read-ahead then blocks its caller.
A longer queue was rejected by reasoning: its page writes could take all of the mount's threads.

**Test.** `tests/regressions/data/test_shared_background_queue.py`, an expected failure.
