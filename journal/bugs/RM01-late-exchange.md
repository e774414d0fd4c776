# RM1: a dead mount's exchange displaces a later save

**Found by.** An independent model-run retest of the fix for [T5](T05-stopped-mount.md).

**Symptom.** A mount was killed with a `RENAME_EXCHANGE` between two shards pending. It later moved what another mount had
saved to the other name.

**Cause.** An exchange visits no inode's shard before its decision, and the command had no version of a directory.

**Fix.** That of [RM2](RM02-late-rename-of-open-file.md), which needs no versions.

**Test.** `ObservedStateTest.LateRenameBetweenShardsKeepsUnchangedTarget`.

**Cost.** That of RM2.
