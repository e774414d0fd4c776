# J31: a recovery lost the scan of a project

**Found by:** an independent, model-run test.

**How it showed:** After the recovery of a lagging shard, 8 MiB were saved under a project quota of 2 MiB. After shard 0
alone lost a `project create`, renames within the tree gave `EXDEV`, and creating the project again charged only a part of it
(NO2).

**Cause:** The namespace repair ignored projects, and an assignment skips every subtree whose root has another project than
the expected one.

**Fix:** From format version 5 the repair derives each inode's project from the parent links and shard 0's table, and
corrects those that differ. A step fails if an assignment has reached its shard meanwhile, which starts the repair again.

**Rejected:** Repeating each project's assignment: it stops at a directory that is already assigned, and cannot remove a
project that shard 0 has lost.

**Cost:** In a cluster with projects, two more scans of the inodes during the freeze, or four if any is corrected.

**Test:** `tests/regressions/recovery/test_forced_recovery.py::test_project_charges_files_after_recovery` and
`test_root_shard_restore.py`.
