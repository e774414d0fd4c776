# RT9: unknown groups counted as none

**Found by:** an independent, model-run test.

**How it showed:** On a mount in its own PID namespace, a member of a denied group copied files out of a snapshot.

**Cause:** A failure to read the groups gave an empty list, and the kernel checks nothing for an ioctl.

**Fix:** Without a check by the kernel, such a caller gets only the access that every set of groups would give. The error names the cause.

**Cost:** Such a caller cannot use a supplementary group's rights in `exnode` commands. Neither FUSE nor `/proc` tells the mount those groups.

**Test:** `tests/regressions/retention/test_unknown_groups.py`. Its last test expected a grant, and now expects that refusal.
