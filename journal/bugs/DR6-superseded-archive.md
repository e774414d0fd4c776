# DR6: a restore accepted a superseded archive

**Found by:** an independent, model-run test.

**How it showed:** An archiver started on an empty `data_dir` and took over the hold. A restore of the earlier archive gave no warning, and its files gave `EIO`.

**Cause:** The change of archive wrote no outdated marker.

**Fix:** The first acknowledgment of the new archive, which is when the hold leaves the earlier one, raises the release mark. Until then the earlier archive
is intact and is accepted. A replica that receives a checkpoint in place of the command writes the marker too.

**Test:** `tests/regressions/operations/test_superseded_archive.py`, and `tests/regressions/recovery/test_backup_marks.py`.
