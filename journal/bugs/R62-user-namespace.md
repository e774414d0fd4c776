# R62: root of a rootless container gets `EPERM`

**Found by.** An independent model-run test of the mount.

**Symptom.** `chmod`, `utime` and `chown` failed on files of the container's own IDs.

**Cause.** The mount accepted a capability only in its own user namespace.

**Fix.** It also accepts one in a namespace that maps the file's IDs, as Linux does.

**Test.** `tests/regressions/names/test_access_checks.py`.

**Cost.** Reasoned: two reads of `/proc` for such a call.
