# PB4: restored and future times decided whether a file was cold

**Found by.** An independent model-run test. A file that `tar` had just written moved to a cold tier at once, and one with a
future mtime never did.

**Cause.** The access time for rules was the newer of atime and mtime, which any program can set.

**Fix.** The shard records `last_access_time_ns` by its own clock. A mount also reports the reads of a file whose atime is in the
future, which would otherwise now cool while in use. `timestamps_older_than` offers the old comparison, for imports.

**Rejected by reasoning.** Using the ctime needs no new field, but `chown -R` or a rename would reheat a whole archive. It is used
only for files whose times were set before metadata version 4. Times that were set before version 3 cannot be recognized.

**Tests.** `test_ages_with_restored_and_future_times`. Two watermark tests in `test_rules.py` had ranked their files by restored
times, and now access them in order.
