# NB10: a lagging backup does not regain its redundancy (open)

**Found by:** an independent, model-run test.

**How it showed:** With the archiver stopped, two of a file's three disks failed and were repaired. The third was then lost together with the metadata. The restore exited with 0,
and the file gave `EIO`, although two rebuilt copies existed.

**Cause:** The archive names the old fragments, and no leader is left to mark the third loss.

**Not fixed.** A restore could use the rebuilt fragments only with a record of each replacement outside both the metadata and the stopped archiver ([options](../outdated-backups.md#lost-disks)).
Marking the backup once a segment has no spare fragment would pass this test, but would refuse intact backups, save no file, and miss two disks that fail with the metadata.

**Test:** `tests/regressions/operations/test_unprotected_backup.py`, an expected failure.
