# XC1: refused create stall (open)

**Found by:** an independent model-run test of the core.

**How it showed:** While files are removed on a mount, each create that a quota refuses blocks its directory for 2 s, also for other users.

**Cause:** The fix of R64 repeats any refused command for 2 s after any removal on the mount.

**Fix:** A quota refresh in place of the repetition was written, but is not merged.

**Test:** `tests/regressions/data/test_quota_edges.py`, an expected failure.
