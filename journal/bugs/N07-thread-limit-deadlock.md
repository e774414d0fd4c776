# N7: lock waits deadlocked a mount at its thread limit

**Found by.** An independent model-run test of the client.

**Symptom.** With 150 threads in `flock` under `ulimit -u 256`, the holder's `close` and every other call
blocked.

**Cause.** Each wait took a worker, and the pool counted a receiver whose thread had not started.

**Fix.** The pool counts only started workers, keeps at least 8, and refuses a blocking lock call with
`ENOLCK` unless 4 remain beside the waits. Other requests that need a further request, such as the
write-back of a mapping, can still take the last workers at the limit (reasoned).

**Test.** `tests/regressions/mount/test_thread_limit.py`.

**Cost.** Up to 7 more request buffers of 1 MiB in an idle mount (reasoned).
