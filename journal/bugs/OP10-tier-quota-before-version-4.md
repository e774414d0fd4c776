# OP10: `quota set --tier` succeeded without effect before version 4

**Found by:** an independent, model-run test.

**How it showed:** A user saved 32 MiB under a listed limit of 4 MiB.

**Cause:** Only an upgraded leader checked the version.

**Fix:** The command runs the same check.

**Test:** `tests/regressions/operations/test_upgrade_commands.py`.
