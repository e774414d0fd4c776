# RC4: a mount of 1fbb2f0 got `EXDEV` inside a tree during a project's scan

**Found by:** an independent, model-run test.

**How it showed:** 22% of its renames inside the tree failed while the tree became a project or ceased to be one.

**Cause:** The shard refuses a rename while only one of its directories is assigned, and only later mounts then assign both and repeat it.

**Fix:** For such a mount, the coordinator reads shard 0's assignment, both directories and the assignment again. It answers `EXDEV` only if nothing has changed and no scan is between the two projects, and else `kBusy`.
The second reading excludes a scan that starts between the others. It needs format version 5.

**Tests:** `tests/regressions/operations/test_old_mount_project_scan.py` and `ResolverLetsARenameOvertakeTheScan`.

**Cost:** That mount's rename waits until the scan has reached both directories, and one across the tree's boundary until the scan ends. Each of its renames between projects needs shard 0.

**Remaining:** by reading, its `link` can still get `EXDEV` during a scan.
