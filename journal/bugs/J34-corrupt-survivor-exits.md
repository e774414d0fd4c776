# J34: the only survivor exited whenever it had to send a snapshot

**Found by:** an independent, model-run test.

**How it showed:** With one flipped bit, the recovered node exited three times in a row once the emptied nodes ran, which
stopped all its shards.

**Cause:** A sender with a corrupt checkpoint always exited, so that an intact replica would lead.

**Fix:** It exits only if another voter could lead. Otherwise it keeps serving, tries again every 10 s, and reports the store
as corrupt. `status` says to keep its `data_dir`.

**Test:** `tests/regressions/recovery/test_forced_recovery.py::test_sole_survivor_serves_while_emptied_nodes_run`.
