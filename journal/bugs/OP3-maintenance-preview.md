# OP3: the maintenance preview ignored other declared outages

**Found by:** an independent, model-run test.

**How it showed:** With rooms a and b declared, it listed no unavailable shard. It also omitted a policy that a declared outage had already made
unwritable.

**Cause:** It removed only the new scope's metadata nodes, and skipped policies that were unplaceable at that time.

**Fix:** It removes the nodes of every declared room, and skips only policies that the topology cannot place at all.

**Test:** `tests/regressions/operations/test_maintenance_preview.py`.
