# K8: `syncfs` saved nothing (partly fixed)

**Found by.** An independent model-run test of the documented limits.

**Symptom.** Bytes written before a successful `syncfs` were lost when the mount was killed.

**Cause.** The kernel sends no SYNCFS to a `fuse` mount. The manual wrongly said that only virtiofs gets it:
since Linux 6.18 (commit d3906d8f3cee), `fuseblk` mounts do.

**Fix.** There, a root mount takes that type, on an empty loop device whose node is in a detached tmpfs, so
that the source is still `exnode`. libfuse 3.14 lacks SYNCFS, so the channel passes it on as ACCESS. The
handler saves all files, and reports each loss to one `syncfs`, as Linux does. Failing until every file's
own report was rejected by reasoning: one user's abandoned file would fail everybody's `syncfs` for ever.

Older kernels, users' mounts, and mounts without a loop device get no request. They save each write before
it returns, so the write itself reports a loss.

**Still open.** On those mounts, stores in mappings.

**Given up:** a build that saved each page before its reply still lost the store, because Linux 7.3 does not
wait for that reply (`SB_I_NO_DATA_INTEGRITY` in `sync_inodes_sb`). Nor does 6.12, whose `fuse_sync_fs`
returns before `fuse_sync_fs_writes`. That build also held another mount's write for 25 s in a depot outage.
A build that refused shared mappings failed SQLite in WAL mode with "disk I/O error". The kernel cannot refuse only the writable
ones, and the manual promises them since Linux 6.9.

**Test.** `tests/regressions/mount/test_syncfs.py`, with an expected failure for the open case.

**Cost.** `sync` and `umount` wait for a paused mount, and for unsaved bytes in an outage. The `exnode`
command of an earlier release does not recognize the new type. On the other mounts, one thread wrote 1.4 to
1.7 MB/s instead of 31 to 52 in 4 KiB calls, and 96 to 100 MB/s instead of 403 to 500 in 1 MiB calls (three
alternating runs, tmpfs without throttling, 32 shared cores at a load average near 300).
