# UC2: the same rename succeeds on two mounts (fixed for traceable callers)

**Found by.** An independent model-run test of the core, and a retest of colliding renames (WB1).

**Symptom.** Two workers renamed `queue/N` to `running/N`. Both succeeded for 21 to 193 of 1,000 jobs.

**Cause.** One kernel looked the source up, the other mount renamed it, and the lookup of the target found the same inode.
`vfs_rename` then returns 0 without a request.

**Fix.** A lookup that finds an inode which the kernel has recently had under another name reads the caller's system call. For
a rename from that name, it [substitutes the target](../../docs/internals/mount-names.md#rename-targets), so that the shard decides.

**Failed attempt.** Answering only with `ESTALE` ended the double claims, but the kernel's one retry can meet the race again. With three
mounts in a loop, 4% of exchanges and 0.3% of renames gave `ESTALE`.

**Mistakes,** from an independent model-run retest. The renames of 32-bit programs were not recognized (WD1, fixed). An untraceable `mkdir` or
`symlink` at the new name, just after a lookup of the old one, now gives `ESTALE` instead of `EEXIST` (WD2, open, with an expected failure
in `tests/regressions/mount/test_pid_namespace.py`). [Three attempts](WD02-estale-from-mkdir.md) at WD2 failed.

**What remains.** `ESTALE`, for a caller that the mount cannot trace and for paths through `/proc` or `/dev/fd`. Reasoned: such a rename
still succeeds falsely if its source came from the kernel's cache and it stalls until that entry has expired, or if its thread
is outside the mount's PID namespace and another such thread makes a lookup meanwhile.

**Test.** `tests/regressions/names/test_job_claims.py`, with an expected failure for `ESTALE`.

**Cost.** Reasoned: up to 3 MB in each mount, and one read of `/proc` for a lookup of a second name within 10 s.
