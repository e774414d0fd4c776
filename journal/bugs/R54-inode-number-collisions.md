# R54: inode numbers collide in 32 bits

**Found by.** An independent model-run test of the client.

**Symptom.** `cpio -H newc` restored 197 of 400 hard-linked files with other files' contents.

**Cause.** An inode number is the shard and a log index, so all shards counted through the same low 32
bits.

**Fix.** From format version 3, each shard adds its own multiple of 2^32 divided by the golden ratio.
IDs still ascend within a shard, as recursive jobs require; a hash would break that.

**What remains.** Existing files keep their numbers. Sequences still meet by chance, or once a shard has
advanced by the gap; elections advance it with the clock. `cpio --renumber-inodes` is always right.

**Not built.** IDs jump with the clock at each election so that a restored shard repeats none, and so their low 32 bits
wrap every 19 hours. A dense counter in those bits would repeat IDs after a restore, and dangling entries would then name
other files. A separate `st_ino` would change when a mount is upgraded, as older mounts report the ID.

**Test.** `tests/regressions/names/test_cpio_hard_links.py`.

**Cost.** Reasoned: up to 4 more bytes for each ID of shard 0 in a record.
