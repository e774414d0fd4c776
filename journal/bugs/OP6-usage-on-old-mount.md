# OP6: `usage` and `quota` failed on a mount of 1fbb2f0 during an upgrade

**Found by:** an independent, model-run test.

**How it showed:** They exited with 1 from the rise of the metadata's version until the host remounted.

**Cause:** They listed projects whenever the metadata had them, and the old mount refuses that operation.

**Fix:** They omit projects on such a mount, and say so.

**Test:** `tests/regressions/operations/test_upgrade_commands.py`.
