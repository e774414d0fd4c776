# N9: on Linux 6.1, a refused lookup invalidates a user's directory (partly fixed)

**Found by.** An independent model-run test of the client.

**Symptom.** After squashed root was refused a path, a user's `getcwd` there gave `ENOENT`, and a
container lost its volume.

**Cause.** Root squash refuses in LOOKUP, and `fuse_dentry_revalidate` takes that error for an invalid
dentry.

**Fix.** The common calls with one path are refused earlier, in the GETATTR of the closed directory
([K37](K37-root-squash-limits.md)), which invalidates nothing.

`rename`, `link`, `symlink`, `execve` and changes of extended attributes were added later, and have run only on Linux 7.3.

**What remains.** Rarer calls, and callers that the mount cannot trace, are still refused in LOOKUP. Answering it would let root
into an open directory below a private one. Refusing such a caller's GETATTR failed in the trial of K37. Adding the rarer calls was not attempted.

**Test.** `tests/regressions/names/test_access_checks.py`. On Linux 6.1, `stat` passed, and `rename` failed before that addition.
Its mark as an expected failure stays until it has run there again.

**Cost.** That of K37.
