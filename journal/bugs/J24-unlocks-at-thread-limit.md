# J24: unlocks deadlocked a mount at its thread limit

**Found by.** An independent, model-run test.

**Symptom.** In a mount that could not start another thread, 32 processes that unlocked mapped files blocked it for ever. Another mount's truncation of those files
then hung too (J23).

**Cause.** An unlock writes mapped pages back by opening and closing the file on the mount itself. The unlocks took all workers, so none received those requests.

**Fix.** An unlock, a non-blocking lock request or a FLUSH takes a worker only if three others remain beside these and the lock waits. Otherwise the pool copies it
into a queue, which those workers serve next. The first is always admitted, and so are the mount's own.

**Test.** `tests/regressions/mount/test_unlocks_at_thread_limit.py`.

**Cost.** Each such request takes the pool's mutex twice.

**Remaining.** A change still waits for a running mount that cannot drop its pages for another reason. Ending that mount's leases instead would let it serve old bytes.
