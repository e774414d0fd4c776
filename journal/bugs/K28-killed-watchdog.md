# K28: a mount killed with its watchdog hangs on Linux 6.1 (open)

**Found by.** An independent model-run test of the client (a documented limit before).

**Symptom.** The process does not exit, and calls block until `umount -f`. Linux 7.3 is not affected.

**Cause.** A thread waits uninterruptibly inside an invalidation, which is a write to `/dev/fuse`. The
kernel aborts a connection only when its last descriptor closes.

**Attempts.** None was built. Every invalidation needs such a descriptor, so only a surviving process can
abort; [the options](../partial-partitions.md#a-mount-killed-together-with-its-watchdog) were reviewed again
by reasoning.

**Test.** `tests/regressions/mount/test_mount_killed_with_watchdog.py`, an expected failure that passes on
newer kernels.
