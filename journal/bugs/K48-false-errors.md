# K48: limits of a mount give false errors (partly open)

**Found by.** The documents already admitted it.

**Symptom.** Past 4,032 waiting calls of one account, `write`, `fsync` and `close` gave `EAGAIN`. Past
262,144 unreported losses, each intact file between two joined inode IDs reported one.

**Cause.** Each waiting call held a thread, and each loss takes memory. The limits keep one user from
taking all of either.

**Fix.** Past the limit, `fsync`, `close` and blocking writes wait without a thread, and are repeated. A deferred
write keeps a copy of its bytes and its position among the inode's writes. A refused `copy_file_range` falls back to the kernel's copy.

A Bloom filter of 16 MiB records the inode IDs that were joined. After 304,000 losses at a quota, `fsync` failed for
all of 60,800 sampled files with a loss, and for none of 60,800 intact files between them.

**After the first fix,** `EAGAIN` remained once a user's copies fill a share of `dirty_limit`, as
unbounded copies could get the mount killed. It also remains for asynchronous writes, which would fill the kernel's
queue (K40, N21), and so for untraceable callers, whose calls may be asynchronous. By calculation, the filter reports one in 1,700 intact files
after 8 million losses. A reported loss can return after a later join.

**Second fix.** The filter was not in the log, so a restart after 524,288 records made whole ranges fail again. A compaction now writes the filter's words, and a mark before each range that it covers. Both records have no last
inode, so an older program ignores them and keeps the whole range (reasoned). That adds up to 48 MiB to the file. `SuccessorsReportNoIntactFileInAJoinedRange` tests it with a small capacity; no cluster was run with that many losses.

**Third fix.** Past a user's share of memory, the copies move to an unnamed file in `TMPDIR`, up to half of its free space. A retry reads one only if a thread is free for its account.
`EAGAIN` remains past that, and for asynchronous and untraceable calls. Rejected by reasoning: reading the bytes from the caller's memory again, since the request may belong to an earlier asynchronous call.

**Test.** `tests/regressions/data/test_many_waiting_calls.py`; `UnreportedLossesTest`; `LossLogTest`. None shows the remaining errors.

At the default limit, its tests are skipped if `kernel.pid_max` is below 100,000: three at once exhausted 32,768.
Deferred writes have run only with a `write_waiter_limit` of 64 and 256.

**Cost.** A deferred call ends up to 0.5 s late. Each `write`, `fsync` and `close` takes one or two more allocations
(reasoned).
