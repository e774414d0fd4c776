# N22: a blocked directory move holds the rename lock

**Found by.** An independent model-run test of the core.

**Symptom.** One move below a shard without a majority blocked all directory moves.

**Cause.** The cycle check was repeated without a limit under the lock.

**Fix.** From format version 3, the transaction aborts when a read of ancestors times out. Its mount
repeats it after about 2.5 s, and can be interrupted meanwhile.

**Test.** `tests/regressions/names/test_rename_lock_outage.py`.

**Cost.** Reasoned: each blocked move still delays the others by up to 3 s for each attempt.
