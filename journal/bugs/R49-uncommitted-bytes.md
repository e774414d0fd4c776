# R49: a killed mount's uncommitted bytes stayed

**Found by.** An independent model-run test of the data path.

**Symptom.** Each depot stored over 60 MiB for 16 MiB of files.

**Cause.** Only the writer reported a segment's written length.

**Fix.** The shard also takes it from the lengths in renewals, so compaction counts those bytes as dead.

**A depot's own crash** left unsynced bytes past the length in its index, which nothing counted. The depot cannot
truncate them by itself, since a damaged index looks the same (I6). It now asks the shard, and truncates once the
allocation is closed at no more than the indexed length. A start examines only each shard's newest 1,024
allocations, at one `stat` each; an older tail waits for the scrub.

**Test.** `tests/regressions/data/test_uncommitted_tail.py`. The layout model now expects these bytes in
the index of sparse segments.

**Cost.** One log entry for each such segment and depot, at most (reasoned).
