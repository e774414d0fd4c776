# K33: a backup on a majority leaves a shard without a leader

**Found by:** the project's own earlier review, which listed it as a known limit.

**How it showed:** The shard waits until `meta recover` is run.

**Cause:** The restored nodes lose their votes, as they must.

**Fix:** None, because it breaks no promise. A shard is promised to serve only through a minority's faults,
and to wait without losing anything otherwise. Continuing unaided would mean guessing which history the
operator wants.

**Test:** `test_survivor_recovers_after_a_backup_is_restored_on_the_majority` in
`tests/integration/test_metadata_recovery.py` checks the documented way out.

**Attempts and cost:** Nothing was tried.
