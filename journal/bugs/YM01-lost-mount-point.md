# YM1: a mount that had lost its path kept the size from before a truncation (partly open)

**Found by.** An independent model-run test of the client. A retest found the read-only case (QG1).

**Symptom.** After an unmount that left a bind mount, or a rename above the mount point, `sendfile` returned zeros past the
end, and `RWF_APPEND` landed at the old end.

**Cause.** Only a path walk lowers the kernel's size, and a walk that failed counted as complete.

**Fix.** If the mount point leads elsewhere, each walk mounts the same superblock again, detached. For `sendfile`, a page
whose end no walk confirms within 1 s gives `EIO`.

**Second fix.** `get_tree_bdev` refused that mount after `remount,ro`, so both read-only states are tried. A user other than root
may not create it at all. Such a mount now reaches the file through `/proc/PID/fd` of any process that has it open.

**Given up:** a user's mount, if it can see no descriptor of the file: only a mapping has it, or a process that is not dumpable.
`proc_fd_access_allowed` refuses the links of the latter, and those in `map_files` need a capability. The expected failure shows the second fix failing there.

**Test.** `tests/regressions/mappings/test_lost_mount_point.py`; `tests/integration/test_user_mount.py`, with one expected failure.

**Cost.** One more `stat` of the mount point for each walk. In that state, a mount and an unmount, or a search of descriptors (not measured).
