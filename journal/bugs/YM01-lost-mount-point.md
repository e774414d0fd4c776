# YM1: a mount that had lost its path kept the size from before a truncation

**Found by.** An independent model-run test of the client.

**Symptom.** After an unmount that left a bind mount, or a rename above the mount point, `sendfile` returned zeros past the
end, and `RWF_APPEND` landed at the old end.

**Cause.** Only a path walk lowers the kernel's size, and a walk that failed counted as complete.

**Fix.** If the mount point leads elsewhere, each walk mounts the same superblock again, detached. For `sendfile`, a page
whose end no walk confirms within 1 s gives `EIO`.

**Still open.** A user other than root may not create that mount. Nothing else was tried for it.

**Test.** `tests/regressions/mappings/test_lost_mount_point.py`; an expected failure in `tests/integration/test_user_mount.py`.

**Cost.** One more `stat` of the mount point for each walk, and a mount and an unmount in that state (not measured).

**Also open (QG1).** An independent model-run retest got `EIO` from `sendfile` on a root mount that had been remounted read-only and then
unmounted beside a bind mount. By reading, the mount asks for its superblock with the configured read-only state. No fix was attempted, and
that case has no test of its own.
