# K49: a slow depot left health `ok`

**Found by.** The documents already admitted it.

**Symptom.** A depot that added 200 ms slowed its tier, and `status` said nothing.

**Cause.** The probes' threshold is 3 s.

**Fix.** Mounts compare the least latency of each depot's last 16 consecutive small appends with the
tier's median, and report outliers, which become `impaired`. That covers the disk and the network. The
migrators' probes were rejected: they skip the disk, and run on threads of low priority.

**Not a defect.** A copy under a job's bandwidth limit holds no worker, but sleeps on its own thread. With
one worker and a job at 10 kB/s, a drain moves its fragment during the job (`test_drain_beside_limited_job.py`).
One that [users' latency](../job-latency-feedback.md) limits does, so a drain takes turns with it. That
was read from the code, and not measured.

**Test.** `tests/regressions/data/test_depot_latency.py`.

**Cost.** One mount's bad link to one depot makes it `impaired`, as an unreachable one already did
(reasoned).
