# SU4: a restore past a project's quota never returned

**Found by:** an independent, model-run test.

**How it showed:** A link between shards repeated about 400 times a second, and never gave `EDQUOT`.

**Cause:** The refusal ended the command's intents, so the repetition after the quota refresh failed with `kExpiredIntent`. `run_command` then began a call that had not refreshed the quotas.

**Fix:** `CommandProgress` carries that fact through all attempts of a command.

**Test:** `tests/regressions/retention/test_trash_restore.py`.
