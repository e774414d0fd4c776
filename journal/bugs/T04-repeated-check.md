# T4: false `EACCES` outside the mount's PID namespace

**Found by.** An independent model-run retest of the fixes for names, permissions and times.

**Symptom.** The loser of a rename race in a group's directory got `EACCES`, not `ENOENT` (71 of 200).

**Cause.** After any failed precondition, the fix of R52 no longer relied on the kernel's check of
groups.

**Fix.** It still does for each inode whose checked attributes are unchanged.

The same caller's capabilities are [T7](T07-hidden-capabilities.md).

**Test.** `tests/regressions/mount/test_pid_namespace.py`.

**Cost.** Reasoned: none.
