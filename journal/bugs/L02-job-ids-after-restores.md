# L2: job IDs could fall after a second restore

**Found by:** a model-run review of the fix of R66.

**How it showed:** After four restores of one backup, the first jobs had the IDs 7960028, 13808529, 16973511 and
13691281. By reasoning, a shard that was not restored would fail the last job as superseded at each file of the
one before; that consequence was not reproduced.

**Cause:** IDs jumped by a random amount from the backup's last ID. That sufficed while they only had to differ,
but R66 made them order the choices of policy.

**Fix:** From format version 3 the jump's target derives from the command's index, which rises across restores.

**Test:** `tests/regressions/jobs/test_job_ids_after_restores.py`.

**Cost:** Job IDs have nine digits after a rollback. The target gains 16,384 with each rollback and one every 4 s;
a cluster that has outrun it gets the random jump.
