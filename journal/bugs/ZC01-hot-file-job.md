# ZC1: a job never ended on a file that was overwritten quickly

**Found by:** an independent model-run test of the core under load.

**How it showed:** Two writers overwrote a 64 MiB file on a saturated tier. `migrate --wait` still ran after 120 s
and 32 overwrites, with "allocation does not exist".

**Cause:** A source that was overwritten and freed before the migrator read it counted as unreadable, so the whole
pass was repeated. Each pass also copied the newly staged bytes, which were freed in the same way.

**Fix:** An unreadable source counts only if the file still maps it, or a compaction's copy of it. A write that
replaced it conforms already (I3).

**Wrong guess:** The first fix assumed that compaction never moves a claimed source. A former leader's order can, and
the pass would then have ended with unmigrated bytes.

**Test:** `tests/regressions/jobs/test_hot_file_job.py`, and `MigrationWhoseSourceWasCompactedAndFreedIsRepeated`.

**Cost:** The leader keeps 32 bytes for each claimed extent.
