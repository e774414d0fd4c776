# R36: reads on a saturated tier failed

**Found by.** An independent model-run test of the data path.

**Symptom.** 320 readers on ten depots of 10 MB/s got 1.7 MB/s, and mostly `EIO`.

**Cause.** A depot that served others for 200 ms counted as silent. Each hedge cost six reads, and each
attempt was abandoned after 1 s. Cached small reads also took the throttle's bandwidth ahead of the
queue.

**Fix.** A probe separates a queue from silence, and bytes in transit count as progress. Hedges against
depots that answer need one of four permits. A read waits for depots that are up and connected. That load
now gets 74 MB/s, and five times the readers 64 MB/s (one run each, before D1).

**Test.** `tests/regressions/data/test_overloaded_reads.py`;
`tests/regressions/data/test_saturated_link.py`.

**Cost.** With one depot of each tier paused, the longest write took 0.45 and 0.58 s, against 0.34 and
0.52 s (measured at a load average of 85). A link of 100 Mbit/s still carried 412 MiB for 256 MiB of
files.
