# K20: mappings stay stale if the watchdog dies with its mount (open)

**Found by.** Documented as a limit.

**Symptom.** A load gives the old byte after another mount's `fsync`.

**Cause.** Only a write to `/dev/fuse` drops pages, and no process has it open any more. `filemap_fault` maps
a cached page without a request.

**Given up:** a load from a mapped page runs no kernel code, and `fuse_abort_conn` unmaps nothing. The expected failure
is the trial: the page stays after both processes have ended. Any further process can be killed in the same way.

**Test.** An expected failure in `tests/regressions/mappings/test_two_mounts.py`.
