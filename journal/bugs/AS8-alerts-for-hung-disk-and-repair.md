# AS8: no alert fired for a metadata node whose disk hung

**Found by:** an independent, model-run test.

**How it showed:** The histogram of syncs stopped, so its quantile was NaN. `ExnodeRepairStalled` also missed a stall after a change of leader, and
fired during every long maintenance.

**Cause:** Only finished syncs were recorded. The repair alert summed the changes of each node's gauge, and counted segments that wait for a
maintenance.

**Fix:** A sync in progress adds a sample each second, so installed rules fire unchanged. The repair alert takes the change of the sum, and exempts
`exnode_meta_maintenance_segments`.

**Test:** `tests/regressions/installation/test_metrics.py`, and `tests/alerts.yml`.
