# M8: `umount --lazy` waits for a paused mount (open)

**Found by.** An independent model-run test of the mount's fixes.

**Symptom.** The call blocks until the mount process resumes or is killed.

**Cause.** It is a cost of K8's fix. The last unmount of a `fuseblk` mount waits for the replies to SYNCFS
and DESTROY.

**Attempts.** A thread held the superblock through `fspick` while no page was unsaved, and released it when the
mount table lost the mount. The first run failed, but its cause was [M11](M11-unmount.md). With that fixed, this
bug's test passed, as did those of `syncfs`, crashes, killed containers and the mount helper. It was not kept: it
adds a thread on which every page write-back waits, for a delay that `--force` avoids, and `sync` must wait anyway.

**Test.** `tests/regressions/mount/test_open_limits.py`, an expected failure.
