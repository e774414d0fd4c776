# AS5: a depot that restarted at a new address was refused until it was lost

**Found by:** an independent, model-run test.

**How it showed:** Its files gave `EIO` for 1.5 lease periods, and for the whole of a maintenance window.

**Cause:** The check that protects the name of a depot that is down also matched the registering disk's own entry.

**Fix:** From format version 5 it skips that entry. A copy of a running depot's disk is still refused.

**Test:** `tests/regressions/installation/test_readdressed_depot.py`.
