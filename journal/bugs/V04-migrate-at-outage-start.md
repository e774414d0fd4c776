# V4: `migrate` gave up in an outage that had just begun

**Found by:** a review of one failure of `test_metadata_outage_longer_than_every_timeout_fails_no_operation`, in which
the migrations did not resume. That run's logs were not kept, so this is its probable cause. With the fix, its `pause` case
passed 16 of 16 runs on 32 cores at load averages above 100.

**How it showed:** `exnode migrate` exited with a timeout after 60 s, although the manual says that it keeps waiting.

**Cause:** The command usually waits in `stat`. If the outage began after that, it waited in the request that starts the
job, which had the timeout of other commands.

**Fix:** That request has no timeout.

**Test:** `tests/regressions/jobs/test_migrate_at_outage_start.py`.
