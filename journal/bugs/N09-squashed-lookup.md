# N9: on Linux 6.1, a refused lookup invalidates a user's directory (open)

**Found by.** An independent model-run test of the client.

**Symptom.** After squashed root was refused a path, a user's `getcwd` there gave `ENOENT`, and a
container lost its volume.

**Cause.** Root squash refuses in LOOKUP, and `fuse_dentry_revalidate` takes that error for an invalid
dentry.

**Tried.** Nothing was built. Answering the lookup would let root into an open directory below a private
one, unless every request checks all ancestors.

**Test.** `tests/regressions/names/test_access_checks.py`, expected to fail on Linux 6.1. This port was
run only on Linux 7.3, where it passes.
