# UC5: a read returned a new version's bytes at the old version's size

**Found by:** an independent model-run test of the core.

**How it showed:** While another mount overwrote and extended a short file, about one `pread` in 100,000 gave, for
example, 208 bytes of the version with 209.

**Cause:** A read took its end from the inode's record, and its extents from a layout that could be newer.

**Fix:** A read that reaches the end starts again if the layout has a larger size. It does so only if the mount's record has
advanced too, so each repetition needs a further commit. Taking the layout's size instead was not built, because `fstat`
uses the record, and must not report less than a read has returned.

**Test:** `tests/regressions/data/test_read_beside_extension.py` failed in 2 of 2 runs before.

**Cost:** Beside six synchronous appenders, a read at the end took a median of 4.2 ms instead of 3.4 (one run each, on a loaded machine).
