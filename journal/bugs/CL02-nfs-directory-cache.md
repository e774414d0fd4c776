# CL2: the documented NFS export kept serving a replaced file

**Found by.** An independent, model-run test of clients and connectors.

**Symptom.** After `rsync -a` on another mount, NFS clients read the removed file's bytes, without a time limit.

**Cause.** nfs-ganesha keeps a directory's entries while its mtime is the same, and `rsync -a` restores that. The server then asks the mount nothing about the name.

**Fix.** The documented configuration turns that cache off, with `MDCACHE { Dir_Chunk = 0; }`.

**Test.** `test_export_shows_file_that_rsync_replaced` in `tests/regressions/names/test_nfs_export.py`, whose configuration follows the manual.

**Cost.** Each NFS lookup and listing reaches the mount.
