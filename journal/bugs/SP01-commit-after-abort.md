# SP1: after `umount -f`, the mount saved a failed job's bytes over its rerun

**Found by.** An independent, model-run test of suspected bugs.

**Symptom.** The job's `fsync` failed at once. Its rerun on another mount synced `new`, and the file then read `newle`.

**Cause.** The fix of [UM3](UM03-write-back-at-stop.md) fails the callers last, but an abort has already failed them. The mount treated it as SIGTERM, and kept saving.

**Fix.** Before each commit the mount polls `/dev/fuse`. Once the connection has ended, it drops and records every write but the mapped stores, which replace no later change.

**Rejected by reasoning.** Dropping only a batch whose data version is refused. An upload's retry reads a newer version, and a commit can fall between a successor's `stat` and its write ([UM2](UM02-growth-after-exit.md)).

**Tests.** `test_unmounted_process_does_not_replace_rerun` and `test_aborted_mount_does_not_extend_file_after_job_has_failed` in `tests/regressions/mount/test_stopping_mount.py`.

**Cost.** `umount -f` of a healthy mount loses the unsaved writes of open files, as SIGKILL does. A few `poll` calls for each commit.
