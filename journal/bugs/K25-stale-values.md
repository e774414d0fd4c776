# K25: stale offsets and directory times (partly fixed)

**Found by.** The project's own documents listed it.

**Symptom.** The offset after an append, a directory's times and atime lag other mounts' changes.

**Cause.** An append gets its offset at its commit, and these times revoke no lease. The manual states
each bound.

**Fix.** Each change of an entry revokes the leases on its directory.

**Given up:** the offset. `generic_write_checks` (`fs/read_write.c`) takes it from the kernel's size before the request
is sent, and `lseek` with `SEEK_CUR` sends none. In a trial on Linux 7.3 with a minimal FUSE server, raising the size to 105
during an append of 5 bytes left the offset at 5, and reporting 105 bytes as written gave `EIO`.

**Not tried.** Access times. Each first `read` would have to wait for a commit and for all other mounts.

**Test.** `tests/regressions/names/test_stale_kernel_state.py`, with an expected failure for the offset.

**Cost.** Reasoned: a create or removal waits for a round trip to each mount that leases the directory, or 1.3 s once
for a paused one. While a directory keeps changing, other mounts fetch its record for each path walk.
