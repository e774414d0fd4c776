# N10: an old mount process unmounted its successor

**Found by.** An independent model-run test of the client.

**Symptom.** `umount` succeeded while a container had a bind mount, so the process went on. When it stopped,
it unmounted the new mount, and later files went to the local disk. Meanwhile the container's
`copy_file_range` ended at an old size.

**Cause.** libfuse unmounts by path. The old size has K19's cause, a walk through that path; see its file.

**Fix.** The process compares the path's device number with its own before it unmounts.

**Test.** `tests/regressions/mount/test_mount_helper.py`.

**Cost.** None (reasoned).
