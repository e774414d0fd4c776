# AS10: a migrator or archiver kept its host's boot from finishing

**Found by:** an independent, model-run test.

**How it showed:** `multi-user.target` waited for as long as the metadata nodes were down.

**Cause:** The daemon sent `READY=1` only once it had the cluster map.

**Fix:** It also sends that when its first attempt to connect has timed out.

**Test:** `tests/regressions/installation/test_helper_and_units.py`.
