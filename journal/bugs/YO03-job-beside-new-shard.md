# YO3: a job missed files that moved to a shard that had just been added

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** During a recursive job's scan, `exnode meta shards` added a shard. A user created a directory in the
tree, which landed there, and at once moved an unscanned file into it. The job succeeded, and the file kept its old
policy: 1 to 7 of 14 files in each of five runs.

**Cause:** A new directory inherits the job's stamp, and is then not scanned, because its shard visits each added entry.
A new shard serves before it has the job table, and so visited nothing.

**Fix:** A shard that has not received a job drops that job's stamp from a new directory. The parent's shard forwards a
visit for every added directory, which now stamps and scans it. Shard 0 also counts a new shard in a wave at once, not
at its next tick.

**Rejected by reasoning:** A new shard that waits for the table would not serve while shard 0 is down.

**Test:** `test_job_finds_files_that_move_to_new_shards` in `tests/regressions/jobs/test_changes_during_scan.py`.

**Cost:** Reasoned: one more read of the job table for a `mkdir` below a stamped directory.
