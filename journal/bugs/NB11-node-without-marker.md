# NB11: a node that had missed the mark accepted an outdated backup

An earlier bug had the same ID: [the second restore](NB11-second-restore.md).

**Found by:** a model-run review, and confirmed on a cluster.

**How it showed:** Of three metadata nodes, the one that was down during `archiver detach` restored the backup. So would any node on a new host.

**Cause:** The only evidence was a file in each node's `credentials_dir`.

**Fix:** The restore [asks the depots](../restore-check.md) whether they still have the backup's fragments.

**Remains:** If no depot answers, such a node restores, and says that it has checked nothing.

**Test:** `tests/regressions/operations/test_restore_check.py`.
