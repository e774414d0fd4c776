# K25: stale offsets and directory times (partly fixed)

**Found by.** The project's own documents listed it.

**Symptom.** The offset after an append, a directory's times and atime lag other mounts' changes.

**Cause.** An append gets its offset at its commit, and these times revoke no lease. The manual states
each bound.

**Fix.** Each change of an entry revokes the leases on its directory. A saved access time revokes its inode's, which cuts the lag
from a minute to the 0.5 s of a batch. A further update by under 1 s does not, or each of many readers would revoke all the others.

**Given up:** the offset. `generic_write_checks` (`fs/read_write.c`) takes it from the kernel's size before the request
is sent, and `lseek` with `SEEK_CUR` sends none. In a trial on Linux 7.3 with a minimal FUSE server, raising the size to 105
during an append of 5 bytes left the offset at 5, and reporting 105 bytes as written gave `EIO`.

The mount cannot restart the call either: `fuse_dev_do_write` (`fs/fuse/dev.c`) refuses `ERESTARTSYS` in a reply.

**Tried, and not adopted.** Saving the access time inside the first `read` made its test pass. Reading 300 small files took 0.71 s
instead of 0.20 s, and a `read` at the start of a metadata outage waited for all 5 s of it. The trial ran through no mapping test,
although a page fill would wait for other mounts while it locks its page. The fix was not completed.

**Test.** `tests/regressions/names/test_stale_kernel_state.py`, with expected failures for the offset and the access time.

**Cost.** Reasoned: a create or removal waits for a round trip to each mount that leases the directory, or 1.3 s once
for a paused one. While a directory keeps changing, other mounts fetch its record for each path walk.
