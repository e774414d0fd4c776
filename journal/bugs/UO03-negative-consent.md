# UO3: `--accept-data-loss=false` counted as consent

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** After a rollback, `meta resume-reclamation --accept-data-loss=false` resumed deletion. With the newer
metadata restored afterwards, 4 of 4 files were unreadable. `meta recover` accepted such a value too.

**Cause:** Both commands required the flag, and never read its value. Every other flag is bound to a variable.

**Fix:** They refuse a value other than `true`.

**Test:** `tests/regressions/recovery/test_consent_flag.py`.

**Attempts and cost:** One attempt; no cost.
