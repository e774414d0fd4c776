# T7: `CAP_FOWNER` is ignored outside the mount's PID namespace

**Found by.** An independent model-run retest of the fixes for names, permissions and times.

**Symptom.** Such a caller that is not root got `EPERM` from `chmod`, `utimes`, `chown` and, in a sticky directory,
`unlink` and `rename`.

**Cause.** Since R52 the mount repeats the kernel's checks, but it cannot read this caller's capabilities. Relying
on the kernel would reopen R52: its check may have passed because of an earlier owner.

**Fix.** The mount remembers the owners and modes that the kernel may have checked. If none of them permits the call, a
capability has. A removal names no inode, so the mount also walks to the name. The request holds the directory's
lock, so that walk succeeds only through the dentry that the kernel has checked. Any doubt still gives `EPERM`, as
for a file that the caller owned earlier.

**Test.** `tests/regressions/mount/test_pid_namespace.py`.

**Cost.** Reasoned: one path walk for such a removal.
