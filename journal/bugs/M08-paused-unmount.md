# M8: `umount --lazy` and `sync` wait for a paused mount (partly fixed)

**Found by.** An independent model-run test of the mount's fixes.

**Symptom.** The call blocks until the mount process resumes or is killed.

**Cause.** It is a cost of K8's fix. Whoever drops the last reference to a `fuseblk` superblock waits for the reply to DESTROY,
and `sync` waits for that to SYNCFS.

**Fix.** While no file is open for writing, a thread holds the superblock through `fspick`, until the mount table loses the
mount. A lazy unmount of a mount with open files never waited.

**Still open.** `sync`, and an unmount if the pause began within 100 ms of the last writable handle's release, or before it.

**Given up:** a paused mount may have unsaved bytes, and `fuse_sync_fs` skips its request only after an `ENOSYS`, which is
permanent. Mounts that get no request show the result: [K8](K08-syncfs.md).

**Failed attempt.** A build answered SYNCFS with `ENOSYS`. On Linux 7.3, `syncfs` of the paused mount then succeeded at once, and the
write before it was lost when the mount was killed (one run).

**Wrong guess.** That the first attempt with `fspick` had failed. Its test had found [M11](M11-unmount.md).

**Test.** `tests/regressions/mount/test_open_limits.py`, with an expected failure for `syncfs`.

**Cost.** The process ends up to 100 ms later after an unmount, and the first writable `open` after an idle period waits for that thread (reasoned).
