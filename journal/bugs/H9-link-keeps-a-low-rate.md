# H9: a link kept a low rate for a whole job

**Found by.** A [full-size run](../time-breakdown.md#why-the-last-ones-were-last), in which one host's outgoing rate stayed at its initial 16 MB/s. On 24 hosts with stolen CPU time, one
incoming rate later stayed at 15 MB/s for 30 s, and another at 21 for 35 s. Every stripe waits for its slowest host, so all hosts copied 18 MB/s, against 73 without pacing.

**Causes.** `LinkSimulationTest` shows both symptoms once it has pauses, jitter and workers that write stripes. Which cause the first host met is not known.

- Beside a burst of jobs, the rate grew only if no piece had been delayed for 100 ms. At 16 MB/s, 120 KB are a burst, and with jitter some piece is always delayed.
- Jitter passed for a standing queue. The throughput in it is near the current rate, so successive results agreed, and the next probe came after 32 or 64 s.
- Links were also paced for 20 s after the last write, without any job. A mount probes every depot that was late, four a second, and any byte from a mount counted as a job.
  That cause comes from reading; it was not traced on a cluster.

**Fix.** Bursts have no rule of their own: the jobs' bytes count toward a queue's throughput. A link on which long delays occur although its rate is reduced keeps that rate for only
0.3 s. A mount's few bytes count only if the depot has served a job within a second. [The options](../link-jitter.md) have the numbers.

**Tests.** `LinkSimulationTest`: `StolenTimeKeepsNoHostAtALowRate`, `LeavesTheInitialRateBesideBusyJobsAndStolenTime` and `MountsProbesAloneLeaveALinkUnpaced`.

**Cost.** On a link with jitter, jobs meet longer queues than at the wrong, lower rate: a p99 of 52 ms instead of 33 in the simulation. The file that a host's daemons share has
a new layout, so during an upgrade old and new daemons pace apart.
