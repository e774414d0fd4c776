# K51: a new disk took a lost depot's ID

**Found by:** the project's own earlier review, which listed it as a known limit.

**How it showed:** After a restore, a new disk that started first got the next ID, and the depot that had it
was refused.

**Cause:** Shard 0 gave out IDs before any depot had reported the rollback.

**Fix:** A restarted node gives no new ID until a depot has renewed with shard 0 on it, or all other depots
are lost.

**Test:** `tests/regressions/recovery/test_depot_id_after_rollback.py`.

**Attempts and cost:** A new disk waits for one renewal, or for 1.5 lease periods if no other depot runs
(reasoned).
