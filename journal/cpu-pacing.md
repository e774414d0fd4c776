# Giving way on the cores

**Problem.** With one core for each host, a scheduler trace showed the foreground's threads waiting 1.7 ms at
p99, and 5 ms at p99.9, behind the migrator's and the depot's background threads. An idle read's whole p99
is 1 ms. Low priorities had [not helped](device-rate.md#low-cpu-priority), and I did not know why.

## A model

One core; a background process works for 5 ms and sleeps for 2, and a foreground thread wakes at random
times for 80 µs. The foreground's p99 delay in µs, over 1,500 wake-ups on a kernel with EEVDF. In
parentheses, with an idle-class process that keeps the virtual CPU from halting.

| Background thread | Same scheduling group | Another session |
|---|--:|--:|
| Normal | 4,876 (4,977) | 5,037 (4,941) |
| Nice 19 | 4,656 (4,923) | 5,087 (5,042) |
| Normal; the foreground has slices of 100 µs | 1,356 (1,337) | 4,260 (4,076) |
| `SCHED_BATCH`, slices of 100 ms | 148 (2,085) | 4,822 (4,516) |
| `SCHED_IDLE` | 233 (190) | 5,114 (4,792) |
| Yields every 50 µs | 157 (92) | 1,227 (1,590) |
| `SCHED_BATCH`, slices of 100 ms, and yields | 111 (65) | 1,341 (2,750) |

Weights do not decide when a woken thread runs, and nothing works across autogroups, which explains the
earlier runs on a local cluster. `SCHED_IDLE` was rejected: it starves beside busy jobs, can do so while
it holds the store's lock, and a process without privileges cannot leave it. **Yields with `SCHED_BATCH`**
need no right and happen outside locks.

## In the product

27 namespaces with a core for each server, links at 400 Mbit/s, 175 MB/s, one run each. p99 in ms:

| | Read | Append | Create |
|---|--:|--:|--:|
| Idle | 0.90 | 2.4 | 4.7 |
| Without yields or `SCHED_BATCH` | 4.10 | 7.17 | 9.54 |
| With both | 2.58 | 4.96 | 7.52 |

Starting a local cluster's daemons in one session changed nothing on 32 cores (1.81x against 1.73x at
330 MB/s), and was not kept.

These came from the same profiles, and were not measured alone:

- Most samples during the longest calls were in zeroing huge pages, in uninterrupted runs of up to 25 ms.
  Migrators now take small pages beside jobs, and a busy pool returns only an eighth of its idle chunks.
- A migrator had eight workers on one core, as it ignored its affinity.
- It encrypted what it read from its own host's depot, unless that had a loopback address.
- Waiting workers woke every 20 ms.

## Measuring on virtual machines

On a busy host, waking a halted virtual CPU took so long that an idle append's median was 6.1 ms. A spinning
idle-class process on each core brought it to 1.9 ms and removed the steal. On a quiet host the spinners
caused stalls of their own, so no reported figure uses them.
