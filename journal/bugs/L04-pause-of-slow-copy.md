# L4: a pause did not end the current copies

**Found by:** a model-run review of the project's own documents, which disagreed on when a pause takes effect.

**How it showed:** A job with a source depot of 1 MB/s was paused after 1 s. It copied all 8 MiB, and succeeded.

**Cause:** A pause only stopped new claims. An order can hold over 64 MiB, so on a slow or busy tier the copies
outlasted the promised second by far.

**Fix:** The leader tells migrators to abandon a paused job's claims, as it did for a cancelled job.

**Test:** `tests/regressions/jobs/test_pause_of_slow_copy.py`.

**Cost:** The unfinished orders are copied again after the resume.
