# DR9: no quota bounded the trash entries of hard links

**Found by:** an independent, model-run test.

**How it showed:** A user with a quota of 20 inodes stored 1,000 entries.

**Cause:** Only inodes count against a quota, and each `link` and `unlink` adds an entry.

**Fix:** `link` fails with `EDQUOT` unless the inode quotas have room for that file's entries, and with `EMLINK` once its links and entries reach the link limit. Refusing the removal would break "deleting always works", and dropping the oldest entry would break its period.

**Test:** `tests/regressions/retention/test_trash_limits.py`.
