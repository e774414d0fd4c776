# Slow hosts

## Problem

A process that was stopped for 180 of every 200 ms raised healthy clients' p99 by 7 to 45 times, while `exnode status`
said `ok`. The only check took the minimum of 16 appends, which a stuttering depot passes. Reads, leaders and mounts had none.
Separately, one mount that could reach 4 of 24 depots made all 20 others `impaired`, so everyone's writes went to those 4.

## Result

Two mounts each created a 4 KiB file and read 4 KiB of a 6+3 file, 50 times a second, and checked the reads. Each fault lasted 9 s, and the
table omits its first 3 s. The cluster was unthrottled, on tmpfs, without migration. It is one run of each program, at the same time, on 20 cores
with a load average over 100.

| Stuttering process | Create p99, ms: 1fbb2f0 | Now | Read p99, ms: 1fbb2f0 | Now | `status` now names |
|---|--:|--:|--:|--:|---|
| None | 26 | 23 | 3.8 | 6.2 | Nothing |
| One of 6 SSD depots | 194 | 23 | 5.0 | 4.4 | The depot |
| One of 10 capacity depots | 24 | 22 | 174 | 6.1 | The depot |
| The leader of shard 0 | 390 | 21 | 4.5 | 4.5 | The node |
| All depots | 208 | 208 | 187 | 186 | Nothing |

## Options

They were compared by reasoning unless a test is named.

| Question | Option | Result |
|---|---|---|
| How to judge a depot | Percentiles of requests | A sequential caller meets one stall and then makes many fast requests, and sizes and queues differ between depots. An avoided depot also gets no further sample |
| | Continuous probes from the servers | 600 idle depots already use most of their budget of two cores |
| | **Probes from a client, to suspects and a control at the same times** | Chosen. It sends nothing while no request is late, and the control cancels the client's own faults |
| One client's report | Limit how many depots it may mark | Two mounts behind one bad switch would still mark most of the cluster |
| | **It affects only that client** | Chosen. Clients already exclude what they cannot reach |
| How to judge a leader | Round trips, as its followers see them | Not built. It would also find a lossy link |
| | **Each node measures its own stalls, and sends the sum to its peers** | Chosen. It covers the process and its disk |

## Wrong guesses

- That one faster peer is enough evidence. `SlowDisksAndAFlappingFollowerCauseNoElection` failed in 5 of 10 seeds: a follower
  that has been cut off has written nothing, so it has no stalls, and a slow disk is sometimes fast by chance. Both the step-down and
  the transfer now need two faster peers. With one peer, a transfer would not help anyway, as each commit needs both nodes.

## Links, hung disks and hedges

| Question | Option | Result |
|---|---|---|
| Whose link is slow | The leader's round trips to its followers | They look the same when all links are slow |
| | **Followers exchange envelopes too, and each node announces the time to its nearest peer** | Chosen. It costs 10 envelopes a second for each pair |
| A leader whose disk hangs | A transfer | It waits for the leader's own apply |
| | **Step down, and tell the most current follower to campaign** | Chosen. The simulator has a new leader within 0.7 s, against 1.5 s |
| Hedges | Four at a time | It stopped a fifth read of 4 KiB, and allowed four of 24 MiB |
| | **24 MiB, which a slow hedge does not return** | Chosen. It has unit tests, and was not measured on a popular file |

`bench.slow_hosts` gave the table in `docs/fault-tolerance.md`. Two of its runs misled. The first chose the node with the most shards as
the leader, which did not lead the jobs' shard. Another had a p99 of up to 3.4 s before the fault, from other work on the machine.

A lossy leader first missed the target, with p99 ratios of 5,900 and 120 and longest calls of 9.2 and 2.7 s. In the first round it kept its shard for over 3 s. I suppose that TCP's backoff left too few samples,
and that the transfer then waited for mounts; neither was traced. A node without enough samples announced an unknown time, which counted as healthy, so it
now keeps its last value. Two more rounds then gave 1.2 and 0.7, but their p99 before the fault was ten times higher, and two rounds do not show that it is fixed.

## What remains

- A silent link should count as a sample, so that heavy loss is found as fast as a stutter.
- The table needs an idle machine: the noise is as large as the target. A rebuild and a lossy mount missed it in their only rounds.
- A migration that writes to a lossy depot fell to between a fifth and four fifths of its rate, and to an eighth with three such depots.
- A stalling mount or migrator is named but not worked around. A mount names itself, so one behind a slow link is not named.
