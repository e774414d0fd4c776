# Mounts of release 1fbb2f0 bypassed the trash and inode flags

**Found by:** the design, which listed it as a limit.

**How it showed:** After the metadata nodes were upgraded, `rm` on a mount that still ran the release deleted files below a trash period for good. Such a mount could also rename
an immutable file or directory whose inode is on another shard than both names.

**Cause:** Only the mount searched the ancestors for the period and read the moved inode's flags. The shard took a command without a period for one that needs none.

**Fix:** A command without `TrashOptions` stops before its decision, and the transaction driver does both lookups.

**Rejected by reasoning:** Refusing such removals: any user's `trash enable` would break `rm` on every older mount. Keeping every name that they remove for the longest period: any
user's period would then hold all scratch files. Doing the lookups in the driver for all mounts: each removal would take a second commit.

**Test:** `test_mount_of_the_release_honors_the_trash_and_inode_flags` in `tests/integration/test_upgrade.py`, `LooksUpThePeriodForAMountThatSendsNoOptions` and
`ProtectsAFileWhoseNameIsOnAnotherShard`.
