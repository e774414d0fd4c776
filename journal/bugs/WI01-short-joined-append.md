# WI1: a short append stores more than it returns

**Found by.** An independent model-run retest of the fix for [UC1](UC01-append-of-changing-buffer.md).

**Symptom.** Another thread protects the last third of a 3 MiB buffer during the call. The append returns 2 MiB and stores 3. If the thread then appends
with the same arguments, the first MiB is dropped (33 of 50). The excess is as old as K15's fix; UC1's fix added the drop.

**Cause.** The first request appends the whole record. The request that never came is then expected from the next call, which the mount cannot tell from the first by its arguments.

**Fix.** A buffered append stores only the bytes of its requests, and the thread's count of writes tells two equal calls apart; see [long-appends.md](../long-appends.md).

**Given up:** the excess of a blocking append that is saved before it returns.

**Failed attempt.** A build held such a call's requests until its last one, as for a buffered append. Each of 10 shortened `O_SYNC` calls then
returned 2 MiB of which no byte was saved. The kernel sends no request between a fault in the buffer and the call's return.

**Rejected by reasoning.** So exactly the first request's bytes must be saved before its reply, and no other append may follow them until the
call continues. That needs a lock on the file's end in the shard. A mount that is paused or killed with that lock either stops all other appenders, or
leaves a torn record. Both would follow from an ordinary fault, whereas WI1 needs a program that protects its buffer during its own call.

**Test.** `tests/regressions/mappings/test_changing_append_buffer.py`, with an expected failure for `O_SYNC`.
