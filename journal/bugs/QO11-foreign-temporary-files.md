# QO11: other processes' files counted as a remover's temporary files

**Found by:** an independent, model-run test. Release cba6541 passes it.

**How it showed:** A driver created two files, and its child five results between them. The driver's removal of the results counted as five removals, so `trash restore DIR` refused.

**Cause:** The mount stored a thread's creations in a directory as one range of inode IDs.

**Fix:** It lists the last 16, and only the earlier ones form a range. Forgetting those would let an old journal join a later removal, which is the worse error.

**Test:** `tests/regressions/retention/test_restore_of_foreign_files.py`.

**Remaining:** a thread that creates over 17 files in one directory without listing it can still claim another process's. The restore then lists the removals and asks for a selection.
