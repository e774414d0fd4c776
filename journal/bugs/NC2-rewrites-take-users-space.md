# NC2: after the loss of one depot, rewrites took users' space

**Found by:** an independent, model-run test.

**How it showed:** On a tier that was 86% full, three depots fell below 2% free, and writes gave `ENOSPC`.

**Cause:** A migrator excluded the depots that had refused a rebuild for lack of space. Placement then failed as unsatisfiable, which had whole
segments rewritten in the recovery class.

**Fix:** A placement that fails only because of a migrator's exclusions counts as a lack of space. A segment that is neither endangered nor damaged is
rewritten only while migration has space.

**Test:** `tests/regressions/data/test_rewrite_after_failed_rebuild.py`.
