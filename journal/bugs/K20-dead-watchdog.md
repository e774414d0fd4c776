# K20: mappings stay stale if the watchdog dies with its mount (open)

**Found by.** Documented as a limit.

**Symptom.** A load gives the old byte after another mount's `fsync`.

**Cause.** Only a write to `/dev/fuse` drops pages, and no process has it open any more. `filemap_fault` maps
a cached page without a request.

**Given up:** a load from a mapped page runs no kernel code, and `fuse_abort_conn` unmaps nothing. In a trial, the old
byte stayed after `umount -f`, a lazy unmount, a restart of the mount and `POSIX_FADV_DONTNEED`. Only a further `mmap` of the old
descriptor removed the page. That needs a process that survives with the descriptor, and any such process can be killed too.

**Test.** An expected failure in `tests/regressions/mappings/test_two_mounts.py`.
