# A restore point could list a snapshot that a shard lacked

**Found by:** two independent, model-run readings of the code. It did not occur in 35 restores, as it needs a whole creation or deletion between two shards' cuts.

**Cause:** Only transactions carried the backup's cut number.

**Fix:** From format version 5, the replies of `cut_snapshot` pass it to `finish_snapshot`, and `retain_snapshots` passes shard 0's to the others. Discarding each round in which the catalog
changed would have needed no new field, but frequent snapshots could then stop the backup.

**Test:** `BackupCutTest.EveryShardHasTheSnapshotsOfTheCatalog`.
