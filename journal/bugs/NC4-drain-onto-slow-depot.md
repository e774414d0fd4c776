# NC4: a drain stopped while its only possible target was slow

**Found by:** an independent, model-run test.

**How it showed:** 20 MB were left after 60 s.

**Cause:** A migrator always excluded slow depots from the placement of a fragment.

**Fix:** If the policy cannot be placed otherwise, it repeats the request without its exclusions, as it does for new segments.

**Test:** `tests/regressions/data/test_drain_onto_slow_depot.py`.
