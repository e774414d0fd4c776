# NM10: a long append with a short count left the setuid bit

**Found by.** An independent, model-run test of the mount.

**Cause.** Only the store of the last part ran the checks of a write and cleared the bits. Parts that were kept and then returned skipped both.

**Fix.** They also run before the first part is kept.

**Test.** `tests/regressions/names/test_setuid_after_short_append.py`.

**Cost.** One more lookup of the cached record for each append of several requests.
