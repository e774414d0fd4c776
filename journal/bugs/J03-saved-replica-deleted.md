# J3: the only copy of a confirmed change was deleted

**Found by:** an independent, model-run test.

**How it showed:** After a restored majority, the survivor's saved replica was deleted at once on a disk with 4% free, or by
two later crashes. `status` showed neither.

**Cause:** The limits were two replicas for each shard, oldest out first, and 5% of free space whatever their size.

**Fix:** A replica goes early only if the disk is below 5% and the replicas alone hold more bytes than are free, or beyond 64
for a shard. The oldest goes last. The directory is renamed to a marker, which needs no space, and `status` reports it.

**Rejected:** Keeping only the oldest and the newest: the important one may follow an ordinary crash.

**Test:** `tests/regressions/recovery/test_saved_replicas.py`.
