# R54: inode numbers collide in 32 bits

**Found by.** An independent model-run test of the client.

**Symptom.** `cpio -H newc` restored 197 of 400 hard-linked files with other files' contents.

**Cause.** An inode number is the shard and a log index, so all shards counted through the same low 32
bits.

**Fix.** From format version 3, the low 6 bits of a new ID are those of its shard, and a bitmap keeps the other 26 unique among
the shard's inodes (`src/meta/namespace/inode_ids.h`). IDs still ascend, as recursive jobs require, and jump at elections.

**First attempt.** An offset for each shard only made collisions rare: IDs follow the clock, so their low 32 bits wrap every 19 hours.

**Options rejected by reasoning.** A dense counter would repeat IDs after a restore. A separate `st_ino` would differ from the
inode numbers that commands print and that older mounts report.

**What remains.** Existing files keep their numbers ([T6](T06-old-inode-numbers.md)), and a new file can meet one of them by
chance. So can new files among themselves, beyond 64 shards or 50 million inodes on one. No fix of these two cases was attempted,
and no test shows them.

**Test.** `tests/regressions/names/test_cpio_hard_links.py`, and `tests/unit/meta_namespace/inode_ids_test.cpp`, in which 9,000
inodes have only 3,000 values without the bitmap.

**Cost.** Reasoned: two more small records written for each create, and up to 13 more bytes in an inode. Each inode uses 64 IDs,
so a shard outruns the clock at an average of 1,000 creates a second since its election, instead of 64,000. A copy that is restored
before the clock has caught up can repeat inode IDs until its rollback is marked.
