# NC2: after the loss of one depot, rewrites took users' space

**Found by:** an independent, model-run test.

**How it showed:** On a tier that was 86% full, three depots fell below 2% free, and writes gave `ENOSPC`.

**Cause:** A migrator excluded the depots that had refused a rebuild for lack of space. Placement then failed as unsatisfiable, which had whole
segments rewritten in the recovery class.

**Fix:** The migrator repeats such a request without its exclusions. (Answering `kNoSpace` on the shard also worked, but left a fragment whose only
target is slow without any rebuild.) A segment that is neither endangered nor damaged is rewritten only while migration has space.

**Test:** `tests/regressions/data/test_rewrite_after_failed_rebuild.py`.
