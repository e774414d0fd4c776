# GS2: the archiver recreated a data_dir that had disappeared

**Found by:** a model-run review.

**How it showed:** After its `data_dir` was removed or unmounted, the archiver copied the backup to the same path on the covered disk, and `status` said `current`. The archive on
the real disk then lost its hold without any mark.

**Cause:** It uses paths, and creates missing directories.

**Fix:** Before a round, before its commit and before maintenance, the archiver checks that the path still names the directory that it has locked. Otherwise the round fails, so the
backup is `lagging` and keeps its hold.

**Rejected:** An exit. systemd would restart the archiver on the empty mount point, which supersedes the real archive.

**Remains (QR3):** An independent, model-run retest removed the directory under metadata load. In 3 of 7 runs a merge was in progress, and RocksDB's error ended the archiver. A round in
progress also leaves change files on the covered disk. Every restore after the directory's return was right. A fix must make all paths relative to the locked directory; it was not tried.

**Test:** `tests/regressions/operations/test_missing_archive_directory.py`.
