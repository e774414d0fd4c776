# PB5: a restored copy of the metadata lost every file that was migrated since

**Found by:** a model-run trial of the product in the role of a site's storage lead.

**How it showed:** The metadata directories were copied while the cluster was stopped, 50 files were migrated, and the copy was put back.
All 50 gave `EIO`. `fsck` showed 0 orphan bytes, and `meta resume-reclamation` then deleted the bytes that had survived.

**Cause:** A dead segment was released after at most 2 s, whatever any copy of the metadata still named, and the product had no backup of
its own. `fsck` counted only released allocations as orphans, and not those that the old metadata had never issued.

**Fix:** `exnode archiver` keeps a continuous backup, and shards hold each release until the archive has it ([design](../backup.md)). A
cluster that starts on an old copy cannot overwrite the archive, so `restore` still brings those files back. `fsck` reports
`unreferenced_bytes`, and `resume-reclamation` prints them before it changes anything, or only prints them with `--dry-run`.

The default was still unsafe (J16): no archiver ran unless an operator added one, and the health stayed `ok`. Now `cluster up` starts one for a
new cluster, and a cluster without one has the health `warning` until `archiver detach` or `--no-archiver` declines a backup. Shard 0 stores that choice. A rolling upgrade
waits for `ok` after each host, and version 3 has neither an archiver nor a way to decline one, so after a rise from 3 the warning begins an hour later.
`tests/regressions/recovery/test_default_archiver.py` tests the default.

**What remains:** A copy made by hand still loses migrated files if there is no archiver. The cluster cannot know that a copy exists, so it cannot keep the old
bytes for it. Only the lost metadata said which bytes of the new segments belong to which file. A fix therefore needs a second, continuous record of every move outside the metadata
nodes, and the archiver is that record.

**Rejected by reasoning:** Storing that record in the new segments. A packed segment's swap would have to read and write the extents of thousands of files, which it now avoids. A file
that was migrated twice, or changed between the copy and its migration, would still have no bytes that match the copy.

**Test:** `tests/integration/test_backup.py`. `test_archiver_keeps_its_backup_when_the_cluster_starts_on_an_older_copy` repeats the steps above.
`test_copy_without_an_archiver_keeps_files_that_were_migrated_later` is the expected failure for what remains.
