# PB1: a copy over a quota left a full-size file with zeros inside

**Found by.** An independent model-run test: `cp` of 40 MiB under a quota of 24 MiB, and then `rsync --append`.

**Causes.** There were three, and none was specific to quotas. The last two were found by reading.

1. `WriteBack` dropped the refused batch and went on to commit the later ones. The last, smaller batch fitted the quota.
2. A write checked its handle for losses before it waited for dirty memory. The loss that freed the memory came too
   late to fail it, so it was saved after the gap.
3. `cp --sparse` and `tar` end a file that has a trailing hole with `ftruncate`, which extended it over the lost bytes.

**Fix.** A loss drops every later batch of the file, except mapped stores. All their handles were open at the loss, and
get its error anyway. A write checks for losses under the lock under which it is queued. A handle cannot extend a file
over bytes that were lost while it was open.

After `EDQUOT`, later batches keep their overwrites, as [R48](R48-overwrite-at-quota.md) requires, except those that
start where a refused write ends. Without that exception, a sequential overwrite of a sparse file would have gaps.

**Rejected.** Dropping only the failed handle's writes needs a handle for each byte of a batch, and would still leave a
gap when two descriptors write one stream.

**Tests.** `write_prefix_test.cpp` (1,000 seeded schedules), `WriteThatWaitsForMemoryDuringALossFails`,
`HandleCannotExtendTheFileOverItsLostBytes`, and `tests/regressions/data/test_prefix_after_refusal.py`.
