# XC6: mapping behind read (open)

**Found by:** an independent model-run test of the core.

**How it showed:** A mapping can show zeros or give `SIGBUS` for another mount's appended bytes that `read` has just returned.

**Cause:** Inferred: the reply to the read precedes `synchronize_inode`.

**Fix:** One was begun, but is not finished.

**Test:** `tests/regressions/mappings/test_mapping_behind_read.py`, an expected failure.
