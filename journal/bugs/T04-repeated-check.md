# T4: false `EACCES` outside the mount's PID namespace

**Found by.** An independent model-run retest of the fixes for names, permissions and times.

**Symptom.** The loser of a rename race in a group's directory got `EACCES`, not `ENOENT` (71 of 200).

**Cause.** After any failed precondition, the fix of R52 no longer relied on the kernel's check of
groups.

**Fix.** It still does for each inode whose checked attributes are unchanged.

**What remains.** Such a caller that is not root gets `EPERM` where it needs `CAP_FOWNER`, since R52
also in a sticky directory. Relying on the kernel there would reopen R52.

**Test.** `tests/regressions/mount/test_pid_namespace.py`.

**Cost.** Reasoned: none.
