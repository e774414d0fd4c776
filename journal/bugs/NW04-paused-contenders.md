# NW4: each paused mount in the queue for a commit intent stalled the file for another second

**Found by.** An independent, model-run test of the fix for [J14](J14-delayed-commit.md), which caused it.

**Symptom.** With 11 of 12 writers of the same bytes paused together, a write on the last took 4 to 5 s. cba6541 took at most 1.3 s.

**Cause.** The leader granted the queued declarations in turn, and each intent then expired unused.

**Fix.** A declaration that has waited 500 ms for one intent gets `kBusy`, so only a running mount declares again.

**Test.** `tests/regressions/mount/test_paused_contenders.py`. It is a race with a time limit, and runs outside the gate.

**Cost.** One more request for each waiter after such a wait.
