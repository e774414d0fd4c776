# J5: an epoch's end could be too high after a snapshot

**Found by:** an independent, model-run test.

**How it showed:** By reasoning. A leader whose log began inside a term without an epoch gave the previous epoch the index
before its snapshot as its end, so the position of a lost command could pass as known.

**Cause:** A snapshot named only the term of its last entry.

**Fix:** It also lists the last entries of the 16 terms before. Those are not part of the shard's state, so the format is
unchanged.

**Rejected:** Storing the end in the shard, which would make Raft's own entries change the store.

**Limit:** More than 16 leaders in a row that commit an entry but no epoch, or a snapshot from an older program, give the old
bound.

**Test:** `TermEndTest.SnapshotKeepsTheEndsOfEarlierTerms`. No run of real processes has shown the bug.
