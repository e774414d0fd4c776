# R49: a killed mount's uncommitted bytes stayed

**Found by.** An independent model-run test of the data path.

**Symptom.** Each depot stored over 60 MiB for 16 MiB of files.

**Cause.** Only the writer reported a segment's written length.

**Fix.** The shard also takes it from the lengths in renewals, so compaction counts those bytes as dead.

**Still open.** Unsynced bytes at a depot's own crash are not counted. No fix was tried. The depot cannot
truncate them by itself, since a damaged index looks the same (I6), and a longer length in its renewals
would hide missing bytes.

**Test.** `tests/regressions/data/test_uncommitted_tail.py`. The layout model now expects these bytes in
the index of sparse segments.

**Cost.** One log entry for each such segment and depot, at most (reasoned).
