# RT6: an interrupted `trash restore --to` could not be repeated

**Found by:** an independent, model-run test.

**How it showed:** The repetition found nothing at the source.

**Cause:** The remaining entries' paths follow their restored directory.

**Fix:** A restored directory keeps its former parent and a checksum of its name, so the repetition recognizes it and continues there.

**Test:** `tests/regressions/retention/test_trash_selection.py`.
