# RT11: a file with links inside and outside a project

**Found by:** an independent, model-run test.

**How it showed:** Its outside name could not be restored (`EXDEV`). Without its inside name, it still charges the project.

**Cause:** A restore was checked like a new link, and no removal changes an inode's project.

**Fix:** A file that has other names returns to its former directory in any project. **The charge is still open:** the remaining names' projects are known only to their directories' shards, so it needs a transaction after the removal.

**Test:** `tests/regressions/retention/test_hard_links.py`; the test of the charge is expected to fail.

**Designed, not built:** after a removal, the inode's leader would read the projects of the remaining names' directories, and reassign the inode if its version is unchanged. That needs a stored task, to survive a failover,
and a new command. It must wait while the removed name is in the trash, since a restore would [bring the name back without a charge](QO02-restored-link-enters-project.md), and while any project's scan runs, which skips
inodes of other projects. Symbolic links, special files and files from before version 3 do not record all their names. Only links from before the project's creation are affected.
