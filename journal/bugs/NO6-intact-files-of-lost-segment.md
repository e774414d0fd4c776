# NO6: `fsck`, `show` and jobs called readable files unreadable

**Found by:** an independent, model-run test.

**How it showed:** With 4 of a segment's 9 fragments gone, 18 of its 24 small files read back correctly. `fsck` listed all 24 as unreadable, and a job moved none.

**Cause:** They judged the segment, and not the file's range. A migrator also stopped reading a segment at its first outage.

**Fix:** A range that lies wholly in remaining data fragments counts as readable, and a migrator reads it by itself. `fsck` lists such files as degraded.

**Test:** `tests/regressions/operations/test_fsck_readable_files.py`.
