# TG5: a restart of the `ssd` tier dropped every cached copy

**Found by:** an independent, model-run test.

**How it showed:** All copies were gone after 5 s without `ssd` depots, on a tier that was 9% full.

**Cause:** The space that copies leave for repair counted depots from the moment that they were down.

**Fix:** It counts only lost depots, whose fragments are rebuilt.

**Test:** `tests/regressions/tiering/test_copies_after_restart.py`.
