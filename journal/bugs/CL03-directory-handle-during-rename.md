# CL3: a directory's handle gave `ESTALE` while another mount renamed it

**Found by.** An independent, model-run test of clients and connectors, in 13 to 32% of the calls.

**Cause.** To reconnect an evicted directory, the kernel looks up `..` and searches that parent. After a miss it succeeds only if something has connected the dentry meanwhile, as a local rename does.

**Fix.** Before it answers `..`, the mount walks to the directory itself, and repeats that for up to 1 s if a rename overtakes the walk.

**Test.** `test_directory_handle_is_valid_during_renames` in `tests/regressions/names/test_nfs_export.py`, which then passed 7 of 7 runs.

**Cost.** One path walk for each reconnection.
