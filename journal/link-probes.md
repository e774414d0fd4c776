# Pacing only where jobs share the queue

**Problem.** Beside jobs, every link between hosts was [paced](link-pacing.md), even one with priorities or with
capacity to spare. That doubled the CPU time of a byte. The pacer also measured delays in the threads that receive
the pieces, and in the idle class their wait for a core looks like a queue.

## Options

| Option | Outcome |
|---|---|
| Kernel timestamps of the pieces | Rejected on paper: on a link with priorities they show a queue that no job meets |
| The round-trip time of mounts' connections | Rejected on paper: it includes delayed acknowledgments |
| UDP probes | Rejected on paper: they need open ports and their own authentication |
| Unmarked requests; unpaced until they meet a queue | Built first. See below |
| **The same, but the rate must first grow without meeting one** | Chosen |

## Measurements

`bench.site` on 32 idle EPYC cores, links of 400 Mbit/s, with the latency guard. One run each, of 12 s and 2,300
samples a class, all with the first version. The fixed share of 1fbb2f0 gave 160 MB/s at 1.64x under an earlier benchmark.

| Links | MB/s | Ratio | Longest call | CPU s/GB |
|---|--:|--:|--:|--:|
| With priorities | 192 | 1.45 | 27 ms | 12 |
| FIFO | 103 | 9.45 | 89 ms | 24 |
| FIFO, pieces of 8 KiB; not kept | 158 | 2.11, with a control of 3.9 | 71 ms | 46 |

Unpaced starts filled the FIFO queues, once at the beginning and again when the first verdict expired. In so short a
run, that is over 1% of the calls. Hence the second version, in which credits bound the queue until the probes have
stayed prompt at 256 MB/s. Light traffic would raise the rate without testing the link, so it resets it.

## What remains

- The second version was [measured later](seeks-before-reads.md#links).
- On a FIFO link, 1.25x allows a read about one piece's time, so the ratio needs smaller pieces. In user space they
  cost too much CPU time.
- Links with priorities stay below their roofline of 300 MB/s even without jobs, for a reason not yet found.
