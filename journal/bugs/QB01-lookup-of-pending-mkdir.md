# QB1: a pending `mkdir` blocks its healthy parent

**Found by.** An independent model-run retest of the fix for [RM2](RM02-late-rename-of-open-file.md).

**Symptom.** While a `mkdir` waited for a shard that was down, a `stat` of its name on another mount blocked that mount's
creates and lookups in the parent for 13 s.

**Cause.** That fix made the lookup wait, and the kernel holds the parent's lock meanwhile.

**Fix.** Undone: the name reads as absent again. That left a case of [RM5](RM05-late-inode-change.md), later fixed by aborting the `mkdir`.

**Test.** `CrossShardTest.PendingMkdirBlocksRmdirButNotReaders`, whose assertion that fix had reversed.
