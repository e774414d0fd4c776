# K37: limits of root squash (partly fixed)

**Found by.** The project's own documents listed it.

**Symptom.** ACL entries for nobody were ignored. `access`, `chdir` and opening a FIFO answer as for
root. A mount's key gives all files.

**Cause.** The check read only mode bits. Under `default_permissions` the kernel decides those three
calls without a request. Mounts are trusted to state their users.

**Fix.** ACLs now apply, through `PermissionCheck`. The kernel sends a GETATTR before each permission check if the
attributes have no timeout. So a squashed mount grants none, reads the caller's system call from `/proc`, and refuses
that request. To tell the directory that a path ends at from those that it passes, it resolves the path itself.

**Given up:** a caller that the mount cannot trace, and `io_uring`. `fuse_permission` (`fs/fuse/dir.c`) sends
no access mask under `default_permissions`, which `FUSE_POSIX_ACL` forces, so this GETATTR equals that of `stat`. In a
trial, refusing it for every directory that nobody cannot search made `chdir` right, and `stat` of that directory a false `EACCES`.
A mount's key stays trusted: only the host knows which user makes a call.

**Test.** `tests/regressions/names/test_access_checks.py` compares squashed root's answers with those of `nobody`.
The expected failure is in `tests/regressions/mount/test_pid_namespace.py`.

**Cost.** Reasoned: a squashed mount serves two requests for each path component instead of one, and reads `/proc` for
root's. Squashed root fetches the extended attributes of inodes that have any.

**RL2,** from an independent model-run retest: the fix made `stat` of an unsearchable directory fail through
`/proc/self/cwd` or `/dev/fd`, because the mount resolved those paths for itself. It now leaves such paths to the
check in LOOKUP (`test_squashed_root_stats_private_directory_through_proc`).
