# PB6: the handle of an existing file becomes stale

**Found by.** An independent model-run trial of an export through nfs-ganesha.

**Symptom.** `open_by_handle_at` gave `ESTALE` after 75 idle seconds, and after every restart of the mount.

**Cause.** Without `FUSE_EXPORT_SUPPORT`, the kernel resolves a handle only while it holds the inode.

**Fix.** The mount [answers the lookups of `.` and `..`](../../docs/internals/mount-names.md#file-handles). That alone would have opened
the wrong directory after a restart, because a moved directory's further nodes had IDs from a counter. They now contain the inode ID.
Squashed root is refused, since a handle bypasses search permissions.

**Wrong guess.** nfs-ganesha 4.3 still answered `NFS4ERR_STALE` after a restart. It puts the device number into its handles, because FUSE
reports no `f_fsid`. With `fsid_type = Major64` it ignores the minor number. A fixed loop device was rejected by reasoning: only `fuseblk`
mounts have one, and it stays busy while any process holds the dead mount.

**Not tested.** The kernel's NFS server and client, which the test machine lacks; writes and locks through NFS.

**Test.** `tests/regressions/names/test_file_handles.py`.
