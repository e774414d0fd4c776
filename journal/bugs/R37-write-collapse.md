# R37: writes on a saturated tier or link were dropped

**Found by.** An independent model-run test of the data path.

**Symptom.** `EIO` after 40 to 132 s, without a fault.

**Cause.** An append timed out after 30 s, queues included, and each false stall repeated an upload.

**Fix.** As R36. The request timeout is an hour, since a silent connection and a hung disk are detected
otherwise. Time in queues does not count towards `write_timeout`. 150 writers on four depots of 8 MB/s
took 60 s, where 59 s are the least (one run, before D1).

**Wrong guess.** A stall of 9 s in a history check was blamed on acknowledgments from a paused depot, and
progress was narrowed to newly acknowledged bytes. The stalls were retries of `EDQUOT`, so that change
was undone.

**Test.** `tests/regressions/data/test_saturated_link.py`.

**Cost.** A single stuck request on a depot that stays up can hold its writer for an hour (reasoned).
