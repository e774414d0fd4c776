# NB4 and NB5: the fix of J60 refused intact backups

**Found by:** an independent, model-run test.

**How it showed:** All depots were merely silent before the metadata was lost (NB4), or one disk had been replaced before the upgrade (NB5).

**Cause:** The scan counted silent depots as lost, and a held allocation of version 4 as an only copy.

**Fix:** No scan starts while most depots are silent. Records of version 4 count by depot, against the smallest parity. A silent minority still marks
the backup, since a restore cannot know whether those disks return; the refusal says so.

**The rest has no fix within the restore.** Three stopped depots and three destroyed ones leave the same archive and the same files on the metadata hosts, and all daemons are stopped
during a restore. It must refuse the second case (J60), so it refuses the first too. `--use-outdated` then restores every file.

**Test:** `tests/regressions/operations/test_intact_backup_refusal.py`.
