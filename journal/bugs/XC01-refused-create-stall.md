# XC1: refused create stall

**Found by:** an independent model-run test of the core.

**How it showed:** While files were removed on a mount, each create that a quota refused blocked its
directory for 2 s, also for other users.

**Cause:** The first fix of R64 repeated any refused command for 2 s after any removal on the mount.

**Fix:** One refresh of the quotas replaces the repetition; see R64.

**Test:** `tests/regressions/data/test_quota_edges.py`.
