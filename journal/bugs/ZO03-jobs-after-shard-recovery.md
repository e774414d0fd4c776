# ZO3, ZO4, ZO7: a recovered shard lost a job's tasks or its end

**Found by:** an independent model-run test of the runbooks.

**How it showed:** A shard other than 0 was recovered from a lagging node. A job that was running then succeeded
with 0 files, and its files kept three copies instead of four (ZO3). If the shard had instead lost a held job's
cancellation, the hold stayed (ZO4). If shard 0 had lost a cancellation, the job succeeded too (ZO7).

**Cause:** Shard 0 took the recovered shard's new, empty queue for a finished one. It sent the job table only
when that changed.

**Fix:** After a recovery or a mark, a shard reports no progress until it has fetched the table and failed its
active jobs. Shard 0 fails all active jobs after its own rollback, as it may have lost a cancellation. It also
fails a job whose count of found files falls, which covers a restored shard that is not marked yet.

**Rejected:** Repeating the discovery. Stamps on intact shards would end it above the lost subtrees.

**Test:** `tests/regressions/jobs/test_job_after_shard_recovery.py`.

**Cost:** A recovery that has lost nothing also fails the active jobs. So does the rise to format version 3, once,
if a shard other than 0 has ever been recovered or marked.
