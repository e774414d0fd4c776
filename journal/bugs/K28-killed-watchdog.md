# K28: a mount killed with its watchdog hangs on Linux 6.1 (open)

**Found by.** An independent model-run test of the client (a documented limit before).

**Symptom.** The process does not exit, and calls block until `umount -f`. Linux 7.3 is not affected.

**Cause.** A thread waits uninterruptibly inside an invalidation, which is a write to `/dev/fuse`. The
kernel aborts a connection only when its last descriptor closes.

**Given up:** every invalidation needs such a descriptor, and `fuse_dev_release` ends queued requests only with
the last one. So only a surviving process can abort. In a trial on Linux 6.1, the request that held the page was
still queued, where a cloned descriptor would not end it; calls hung until the mount was started again.

**Failed attempt.** A build gave the watchdog a cloned descriptor, so that the mount's own closes at its death. On Linux 6.1, the test's call
still hung (one run). [The other options](../partial-partitions.md#a-mount-killed-together-with-its-watchdog) were not built.

**Test.** `tests/regressions/mount/test_mount_killed_with_watchdog.py`, an expected failure that passes on
newer kernels. Its first trigger, a fault that waits for paused depots, no longer hangs on 6.1. It now pauses the
mount instead, and fails there.
