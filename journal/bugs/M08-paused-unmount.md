# M8: `umount --lazy` waits for a paused mount (open)

**Found by.** An independent model-run test of the mount's fixes.

**Symptom.** The call blocks until the mount process resumes or is killed.

**Cause.** It is a cost of K8's fix. The last unmount of a `fuseblk` mount waits for the replies to SYNCFS
and DESTROY.

**Attempts.** None was built. A second reference held by the watchdog would avoid the wait, but would hide
every unmount from the mount process (reasoned). K8 loses data, so its fix stays.

**Test.** `tests/regressions/mount/test_open_limits.py`, an expected failure.
