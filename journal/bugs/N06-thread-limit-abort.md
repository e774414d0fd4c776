# N6: a mount aborted at its thread limit

**Found by.** An independent model-run test of the client.

**Symptom.** A program that took its user's remaining threads for 3 s ended that user's mount.

**Cause.** `TaskPool` started its first thread at the first task, and failed a `CHECK` if it could not. The
write-back scheduler did not catch the failure.

**Fix.** Both start a thread at construction, and later tasks wait for an existing one.

**Test.** `tests/regressions/mount/test_thread_limit.py`.

**Cost.** One idle thread for each pool (reasoned).
