# L2: job IDs could fall after a second restore

**Found by:** a model-run review of the fix of R66.

**How it showed:** After four restores of one backup, the first jobs had the IDs 7960028, 13808529, 16973511 and
13691281. By reasoning, a shard that was not restored would fail the last job as superseded at each file of the
one before; that consequence was not reproduced.

**Cause:** IDs jumped by a random amount from the backup's last ID. That sufficed while they only had to differ,
but R66 made them order the choices of policy.

**Failed attempt:** A jump to 2^29 plus a fraction of the command's index, or a random jump if the last ID had
reached that. Its test passed, then failed in CI with 536887299, 544471978, 539921689. From the second restore on,
the generation rises at the mark and again at the acceptance. If the first jump had run by then, the second found
the target reached, and was random. That rule could also jump by as little as one ID, below the lost jobs' IDs.

**Fix:** From format version 3 the jump is 2^20 for each generation gained, plus a fraction of the rise of the
command's index. Both rise across restores, and two jumps add up to the same as one.

**Second gap (RJ4):** An independent model-run retest made three forced recoveries and then restored the earlier
backup. The IDs fell, as each recovery adds a step that the restore does not repeat, and every job on a file with an
explicit policy failed as superseded. No formula can know the lost history, so a shard that receives a lower last ID
now reports its highest, and shard 0 continues above that. If every shard was restored, none holds a lost ID.

**Test:** `tests/regressions/jobs/test_job_ids_after_restores.py`, whose `delayed_acceptance` case forces the
two jumps, and the unit test `JobIdsContinueAboveThoseThatAShardHasSeen`.

**Cost:** None. IDs stop jumping at 2^30, after about 1,000 rollbacks.
