# NC1: compaction filled a tier while depots were down

**Found by:** an independent, model-run test.

**How it showed:** With one room in maintenance and no client writing, the other went from 52 to 65.5 of 67 MB, and writes gave `ENOSPC`.

**Cause:** Each order wrote three copies to the running depots and freed one or two there. The lower free space then lowered the threshold for the
next.

**Fix:** A segment is compacted only if the running depots free more than its copy takes. Nothing is compacted during a rollback, when depots free
nothing.

**Test:** `tests/regressions/data/test_compaction_during_outage.py`.
