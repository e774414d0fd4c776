# L4: a pause did not end the current copies

**Found by:** a model-run review of the project's own documents, which disagreed on when a pause takes effect.

**How it showed:** A job with a source depot of 1 MB/s was paused after 1 s. It copied all 8 MiB, and succeeded.

**Cause:** A pause only stopped new claims. An order can hold over 64 MiB, so on a slow or busy tier the copies
outlasted the promised second by far.

**Fix:** The leader tells migrators to abandon a paused job's claims, as it did for a cancelled job.

**Test:** `tests/regressions/jobs/test_pause_of_slow_copy.py`.

**Cost:** The unfinished orders are copied again after the resume.

## Found by an independent model-run retest

**RJ2:** A new limit of 10 kB/s did not slow the orders that were already claimed. A lower limit now ends them too.

**RJ3:** After a pause the source depot still served the reads that it had received, for 10 s at 3 MB/s: up to
16 MiB for each worker. Each background read now has a random ID, and a migrator that abandons it sends that ID
to the depot. The message takes another connection, as the depot stops receiving on one with over 32 MiB queued.
`test_pause_ends_reads_on_source_depot` shows it. An older depot ignores the message. Appends are not cancelled:
a worker has at most two batches in flight, sized by the target's speed. Cost (reasoned): one more connection
to such a depot, and up to 32,768 IDs in its memory.
