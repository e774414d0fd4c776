# A rate instead of a window at the device

[Priority](device-priority.md) has since replaced this design.

**Problem.** The [window](pacing.md) aimed at the depot's p95, did not see scarce CPUs, and sent 256 KiB
requests to disks that count IOPS. A destination had no baseline, so its window never moved.

All runs are mirror → 6+3 of heavy-tailed files under 1,000 operations a second, with every byte verified.
A ratio is the worst class's p99 against the slower idle reference. Runs were short (3 to 107 s, with idle
references of 6 to 12 s), on virtual machines with varying CPU steal. At 15 to 40 MB/s on one machine the
ratio was 1.0 to 1.4, so differences below about 0.3 are noise. One run each, unless several are listed.

## A local cluster on 8 cores

The jobs and idle daemons take over half of the cores, and a migrated GB costs 4 to 8 CPU seconds.
Old and new alternated, on 2 GiB. The new side also starts its claims gradually.

| MB/s at ratio | Window | Rate |
|---|---|---|
| Throttled tiers on tmpfs | 657 at 26; 617 at 20; 637 at 31 | 164 at 1.45; 225 at 1.66; 155 at 1.95 |
| The same without jobs | 872; 840; 913 | 1,002; 885; 885 |
| One shared disk | 156 at 2.79; 181 at 4.02; 113 at 1.22 | 64 at 1.27; 65 at 1.31; 85 at 1.56 |
| The same without jobs | 476; 471; 544 | 518; 471; 507 |

Without the gradual start, the first version gave 368 at 2.53 on tmpfs and 148 at 1.54 on the disk,
against 845 at 15 and 237 at 2.89. The gain is a better operating point, not a better curve: a fixed
window of 256 KiB gave 90 at 1.31 on the disk, and one of 96 KiB gave 30 at 1.04.

| Option | tmpfs | Disk |
|---|---|---|
| One slow request in 400 tolerated, with a low floor | 15 at 1.20 | 19 at 1.31 |
| Fixed 250 MiB/s of device bytes | 57 at 1.20 | 37 at 1.28 |
| Pieces of at least 128 KiB | 257 at 2.39 | 94 at 1.68 |
| Pieces of at least 512 KiB | 146 at 1.59 | 81 at 1.64 |

Below about 60 MB/s the ratio stops falling, so the floor is a quarter of the device's time.

## Low CPU priority

Set from outside, on migrators and on the depots' background network threads; tmpfs.

| Priority | With the window | Fixed 250 MiB/s |
|---|---|---|
| Normal | 845 at 15.2 | 57 at 1.20 |
| `SCHED_BATCH`, slices of 20 ms | 796 at 18.8 | |
| The same at nice 19, also for the migrators' autogroups | 868 at 7.0 | 59 at 1.62 |
| `SCHED_IDLE` | 791 at 12.0 | |

It does not replace backing off, and was not adopted. Under the strict controller above, nice 19 did give
94 at 1.05 and 58 at 1.31, which deserves repetition. Two obstacles: a thread's priority counts only
within its autogroup or cgroup, and the background network thread starts disk workers, which inherit its
priority and then serve the foreground. That also flaws these runs.

## Destinations at 200 IOPS and 150 MiB/s

23 separate machines: 3 metadata nodes, 6 sources and 12 destinations of 2 cores, and 2 clients; 8 GiB.
CPU steal reached a third on single nodes.

| Design | MB/s | Ratio | Reads' ratio | Longest call, ms |
|---|--:|--:|--:|--:|
| Window, two runs | 228; 227 | 1.90; 1.69 | 1.90; 1.49 | 232; 193 |
| Rate; request cost from the fastest of 16 pieces | 238 | 2.73 | 1.08 | 178 |
| Quota detection; foreground requests charged to the rate; orders of 64 MiB | 194 | 2.22 | | 131 |
| **Final, without link pacing** | 265 | 1.97 | 1.31 | 117 |
| The same, with orders of 64 MiB to the job's end (not adopted) | 420 | 2.42 | 1.33 | 147 |
| Final, with the first version of link pacing, two runs | 98; 84 | 1.50; 1.60 | ; 1.27 | 141; 147 |

Empty cells had an unusable idle reference. In the last row the device limits were far above the use
for most of the time.

- The guess that a quota makes each request slow was wrong. It serves about 19 at once and then stalls
  for 96 ms, so the minimum shows nothing. The emulated volume now stalls too.
- Charging the foreground starved the tier. One disk's jobs used its whole rate, and each stripe waits
  for its slowest disk: the others fell to a few MB/s.
- The worst ratios are those of writes, which go to the sources. Their tail lies in the first seconds,
  when those hosts' CPUs are busiest.
- Request size is not the only limit. Orders shrink to 16 MiB as a job ends, so most fragments here had
  2.7 MiB, and each one's sync costs an estimated 8 requests. With 150 IOPS to spare, that bounds the
  rate at 310 MB/s; fragments of 10.7 MiB give 710. Larger orders were not measured on scarce links.

## Request size

| Emulated disk, 80 MB/s, 500 operations a second | Reads' p99 in ms (ratio), 256 KiB | 1 MiB |
|---|---|---|
| Seeks of 5 ms | 15.3 (1.27) | 16.0 (1.21) |
| Quota of 200 IOPS | 6.3 (1.81) | 5.9 (1.88) |

At this low rate the size makes no difference, although reasoning said that a read should wait 6.7 ms
for a small piece and 11.7 ms for a large one. By calculation, twelve disks that seek take 315, 719 and
1,059 MB/s in requests of 256 KiB, 1 MiB and 4 MiB; under the quota, 419 and then 1,258. So the size
follows the rate, and under a quota requests are not divided. Appends to a busy disk have 1 MiB.
Merging them in the depot was not built.

On disks that seek, a floor of an eighth did not finish 3 GiB in 280 s, so theirs is half. The final
design gave 129 MB/s with reads at 2.53, against the window's 233 at 4.21. Those 27 hosts shared 8
cores but no pacing state, so writes were at 17 and 41; the quota profile gave 150 at 19 against 282
at 20. The emulation needs a core for each host.

## Recovery

A depot's start-up deletes and writes back through the pacer. Beside busy depots on the same device, that made
three depots take 60 s to start after a power loss, at 1 to 3 files a second. Recovery now bypasses the pacer.

## Open

No row meets both its rate and 1.25x. The controller sees only the depot's part of an operation; mounts'
reports were not tried. Pieces still wait on a worker's thread inside the store. Migrators do not avoid a
source whose rate has fallen: one with heavy CPU steal held a run at 127 MB/s.
