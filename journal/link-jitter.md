# Pacing links whose hosts pause

## Problem

On 24 two-core hosts with 2 to 55% stolen time, [single links held a low rate](bugs/H9-link-keeps-a-low-rate.md), and with it every stripe.

The first guess was that credits were too few for the round trip, because the first hosts that we looked at had rates of 150 to 350 MB/s. The minimum over all hosts showed the cause.

## The simulation

`LinkSimulationTest` has 24 hosts with four workers each, which write nine appends of 700 KiB at a time, two batches ahead. With **steal**, a round trip takes 2 ms plus jitter, and
a host's link and threads pause for 5 to 30% of the time, and for 85% of some half seconds. Each cell has the MB/s that a host receives, and the p99 of the queue that jobs meet, in ms, as the mean of 17 windows of 2 s.
Without any migration, that p99 is 16 ms with steal. Each cell is one seed, and similar settings differ by about 10%.

| Rule | 200 MB/s, steal | The same, jobs of 6 MB/s | 1,000 MB/s, steal, jitter of 4 ms | 50 MB/s, steal | 50 MB/s, no steal |
|---|--:|--:|--:|--:|--:|
| No pacing | 133; 515 | | 602; 155 | | 46; 1,256 |
| Before | 57; 33 | 10; 17 | 101; 17 | 21; 44 | 33; 3 |
| A queue must outlast four times the longest run that ended by itself | 101; 84 | 98; 80 | | 25; 80 | 36; **31** |
| The same, counting only runs at a reduced rate | 68; 46 | 79; 53 | 91; 18 | 24; 57 | 33; 3 |
| That, and a reduced rate lasts 1 s after such a run | 98; 66 | 90; 59 | 300; 34 | 29; 63 | 33; 3 |
| **Queues of 20 ms as before; a reduced rate lasts 0.3 s after a long delay** | 99; 52 | 95; 52 | 335; 35 | 27; 53 | 33; 3 |
| That, and the rate grows from 65% of use instead of 80% | 101; 56 | 98; 52 | 365; 40 | 24; 53 | 32; 3 |

I expected that better evidence was the answer. It is not: a paused host really has less capacity, and waiting for proof only lengthens the queue. The first variant also took
a capped link's own queues for noise, because workers' demand ends them. The chosen rule reacts as fast as before, and only forgets sooner. It changed little with 0.1 to 0.6 s,
a lifetime of 2 to 10 s, or a long delay of 10 to 40 ms.

A window of credits that grows with the jitter doubled the jobs' p99, and gained no throughput. Keeping 3 ms of unused time instead of 0.5 gained nothing.

## The rule for bursts

It was deleted. Links of 50 MB/s without steal:

| Jobs on each host | Before | After |
|---|--:|--:|
| Five bursts of 0.3 MB a second | 32; 5 | 32; 5 |
| Of 1 MB; alone, their p99 is 18 ms | 30; 21 | 35; 24 |
| Of 3 MB | 20; 120 | 25; 129 |
| A steady 20 MB/s | 19; 13 | 16; 2 |

## On 24 separate hosts

Two cores each, behind a user-space tunnel, beside jobs. One run each. The first is on other hosts, and the rates of migration are set by different limits, so only the link rates and CPU times compare.

| Version | Stolen time | MB/s copied by a host | The lowest incoming link rate among the hosts, MB/s: median; p10 over time | CPU s/GB of depots and migrators |
|---|--:|--:|--:|--:|
| Before | 11% | 24 | 15; 15 | 16 |
| **Now** | 2% | 18 | 135; 113 | 15 |
| **Now**, in windows of several forced rates and pauses | 3 to 16% | 0 to 56 | 87; 56 | 19 |
| With the decay below | 4% | 11 | 17; 10 | 32 |

### Rejected: an unused rate decays

Outgoing rates rise to 450 MB/s on links of 160, because sockets accept a burst faster than the link carries it. So a worker's bursts are not spread.
[A patch](patches/decay-of-unused-link-rate.patch) measures use over 100 ms, and halves an unused rate every 4 s. In the simulation, the mean queue that a migration of 80 MB/s adds fell from 2.7 to 1.9 ms, and that of 40 MB/s
from 1.3 to 0.6, at the same throughput.

On the hosts, link rates followed the demand down to about 30 MB/s. Pieces shrank with them, which doubled the CPU time of a byte, and CPU time is what delays jobs there. Jitter then passed for capacities of 10 MB/s. The
simulation has no cost for a piece. A decay that keeps large pieces was not tried.

## What remains

- Outgoing rates exceed the link while the demand is light, as above.
- Stolen time alone makes probes report a shared queue, so such hosts are paced even where the network has capacity to spare.
- `bench.site --profile links` was not rerun on an idle machine. Only the simulation shows that jobs on capped links are as well protected as before.
- With steal, pacing allows three quarters of the unpaced rate, and jobs' p99 is still three times that without migration. A pause releases all streams' credits at once.
- One worker for each host, with a jitter of 4 ms, cannot use 80% of the rate with its credits, so the rate hardly grows.
