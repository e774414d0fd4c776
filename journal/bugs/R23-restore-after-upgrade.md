# R23: a backup from before the upgrade made depots delete newer data

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** With the backup restored and one node late, `status` raised no alert, and 8 of 8 newer
files were destroyed.

**Cause:** Raising the format began no epoch, so positions were bare indexes that the restored log outgrew. At
version 1 the mark cannot be logged, and that failure was ignored.

**Fix:** A leader whose term began at version 1 ends it once the version has risen. Until then it keeps the
mark in memory, and depots keep it as a nonce in their stored position, so it outlasts leaders and restarts.
Settings made at version 1 get a position at version 3.

**Test:** `tests/regressions/recovery/test_restore_after_upgrade.py`.

**Attempts and cost:** Beginning an epoch within the term was rejected: replies in flight would carry the old
epoch with a later index, which is R22. The cost is one leader transfer for each shard in an upgrade from
version 1. After a run on a version 1 backup, the depots' mark can also flag newer metadata that is put back
(both reasoned).
