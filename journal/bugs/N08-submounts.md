# N8: another mount's rename detaches submounts (partly fixed)

**Found by.** An independent model-run test of the client.

**Symptom.** A container's volume was unmounted, and its next file went to the covered directory.

**Cause.** The kernel runs `d_invalidate` on a dentry that is removed or fails revalidation, which
detaches every mount below it.

**Fix.** Before a lookup reports that a directory has left its name, the mount walks the new path, which moves the
dentry. A revocation only ends the timeout of a directory's entry. On Linux 7.3 the submount then stays.

**Given up:** older kernels, and calls that lock the parent. In Linux 6.12, `lookup_fast` (`fs/namei.c`) invalidates the
dentry that failed revalidation, wherever it is by then, and the test still fails on Linux 6.1. In a trial with a minimal
FUSE server, confirming the old name instead let an `O_PATH` open of it succeed. The walk blocked during a
`mkdir` of the old name, because `lookup_slow` needs the lock that this call holds.

A listing that showed another file under the old name also detached the submount. It now gives the kernel no entry for that name.

**Test.** `tests/regressions/names/test_stale_kernel_state.py`, with expected failures for the remainder.

**Cost.** Reasoned: up to 250 ms for the first lookup of the old name.
