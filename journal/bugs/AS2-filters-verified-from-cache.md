# AS2: checkpoints were verified from the block cache

**Found by:** an independent, model-run test.

**How it showed:** A flipped bit in a filter partition spread to a second node by snapshot, or made a receiver refuse
snapshots without an end. The scrub found neither that nor a corrupt manifest (AS3).

**Cause:** All copies of a table file have the same cache keys, and RocksDB's verification reads filter partitions only when
it pins them.

**Fix:** Each table file is verified with an empty cache of its own that pins all partitions, for checkpoints and the scrub
alike. The scrub also reads the manifest.

**Test:** `tests/regressions/recovery/test_filter_corruption.py`.
