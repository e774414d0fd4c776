# OP11: `--host` and `--room` refused a label with upper case

**Found by:** an independent, model-run test.

**How it showed:** `depot drain --host Storage7` said that the host has no depot.

**Cause:** Configuration files lower the case of labels, and the options did not.

**Fix:** The options lower it too.

**Test:** `tests/regressions/operations/test_label_case.py`.
