# NM8: squashed root kept its supplementary groups in `exnode` commands

**Found by:** an independent, model-run test.

**How it showed:** `exnode usage --group G` printed the figures of each of root's supplementary groups.

**Cause:** `make_user_call_options` read the groups without regard to the squash.

**Fix:** A squashed caller has none.

**Test:** `tests/regressions/names/test_squashed_groups.py`.
