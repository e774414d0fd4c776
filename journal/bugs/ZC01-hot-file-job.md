# ZC1: a job never ended on a file that was overwritten quickly

**Found by:** an independent model-run test of the core under load.

**How it showed:** Two writers overwrote a 64 MiB file on a saturated tier. `migrate --wait` still ran after 120 s
and 32 overwrites, with "allocation does not exist".

**Cause:** A source that was overwritten and freed before the migrator read it counted as unreadable, so the whole
pass was repeated. Each pass also copied the newly staged bytes, which were freed in the same way.

**Fix:** An unreadable source counts only if the file still maps it. What replaced it conforms already (I3), and
compaction never moves a claimed source.

**Test:** `tests/regressions/jobs/test_hot_file_job.py`.

**Cost:** The leader keeps 32 bytes for each claimed extent.
