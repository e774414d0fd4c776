# CL9: an NFS export confirmed a COMMIT whose writes were lost

**Found by.** An independent, model-run test of clients and connectors.

**Symptom.** After an eviction, the first client's COMMIT failed, and the second's succeeded for an empty file.

A later test (NM1) showed the same at a quota, without a fault.

**Cause.** The server has one descriptor for all clients, and reopens the file after `ESTALE`. The first `fsync` took the only report.

**Fix.** A write through a handle from `open_by_handle_at` is saved before it returns, so no confirmed write can be lost. The `fsync` of such a handle also fails while another
handle of its process awaits a report, which covers the descriptor of a created file. The documented block has `NFS_Commit = true`, for servers that share that one too.

**Rejected by reasoning.** Failing every later `fsync` by handle: one exceeded quota would break the file for NFS until the mount restarts.

**Test.** `test_commit_confirms_no_lost_write` in `tests/regressions/names/test_nfs_export.py`, and `test_nfs_commit_at_quota.py` beside it. Both run without `NFS_Commit`.

**Cost.** One commit for each NFS WRITE, as with `O_DSYNC`.
