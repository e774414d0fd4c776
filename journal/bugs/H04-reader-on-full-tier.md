# H4: a reader got `ENOSPC` on a full tier (an error of the checker)

**Found by.** The history check, with seed 9202 at 3a80340.

**Symptom.** A lookup that had opened a file failed with `ENOSPC` after 4.9 s, and counted against availability.

**Cause.** The workload's `create` also writes its file. On a full tier those bytes are lost after 5 s. A reader on the same mount waits for
that in `fstat` ([ZM2](ZM02-ctime-after-failover.md)), and P1 requires its read of the lost range to fail. The checker allowed that for `read`
and `write`, but not for a lookup and a create. That sequence gives the same error on a real cluster; the run's own logs were not examined again.

**Fix.** A lookup that has opened its file may fail with the error of an overlapping create of that name on its mount. The product is unchanged.

**Tests.** `test_lookup_may_fail_only_with_the_create_whose_bytes_it_reads` in `tests/integration/test_history_checker.py`;
`tests/regressions/mount/test_reader_on_full_tier.py` for the sequence.

**Cost.** None.
