# R35: misdirected blocks passed their checksums

**Found by.** An independent model-run test of the data path, and one of the depots.

**Symptom.** One depot's file with another allocation's contents gave wrong bytes, and migration kept
them.

**Cause.** A checksum covered neither the allocation nor the offset, and lay in the same file.

**Fix.** New allocations mask each stored checksum with a hash of both. The flag is in the index, where a
misdirected block cannot change it. For older allocations, each read carries the segment's fragment
checksum, which the depot verifies. See also D3.

**Test.** `tests/regressions/data/test_misdirected_fragment.py`.

**Cost.** Depot format version 2. Each read of an older allocation also reads up to 16 checksum blocks,
and a truncated one serves nothing (reasoned).

**The scrub and older clients** send no fragment checksum, so the first fix left them unchecked. The depot now
fetches it from the shard (`get_expected_fragment`) and caches up to 16,384. That costs one query for each older
allocation in a scrub pass, and in an older client's first read, which now needs the shard's leader. A pass
skips the check if the shard does not answer within 10 s.
