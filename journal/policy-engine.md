# Policy engine

## Problem

Rules select by directory and name, but an inode had neither, and a file's entry, inode and ancestors
can be on different shards. The target was 1 million files a second with users' p99 within 1.25x.

## What a pass scans

| Option | Assessment |
|---|---|
| Directory entries, with a lookup of each inode | Exact for hard links, and no format change. One random read a file, which is a disk seek at 1.5 billion files, and a remote call for each file renamed across shards. Only reasoned, not built |
| A separate table from inode to name | Sequential, but one more put for every create. Only reasoned |
| The last name inside the inode record | One sequential scan, and no further put: create, link and rename already write that record. It adds the name and about 13 bytes to it. **Chosen** |

The price is that a file with several links is matched by one name. A rename can reach the inode's
shard after a later one, so the record also keeps the start time of the rename that named it.

I first meant to resolve each rule's directory to an inode when the rules are applied. A directory that
is deleted and created again would then silently leave its rule, and `/projects/*/raw` could not work.
Directories have the same name field, so the leader builds paths instead.

## Measurements

`python3 -m bench.rule_evaluation --directory /dev/shm`: 2 million files on 4 shards and 3 nodes, on
tmpfs, with four rules and a watermark that move nothing, `scan_interval` 100 ms and the default
`scan_rate`. The 32-core machine was shared and far beyond saturation, so the latencies are mostly
scheduling delay.

| Run | Load average | Files a second | Cores of the metadata nodes: idle, rules |
|---|---|---|---|
| 3 rounds of 10 s | 136-149 | 1.40-1.52 million | 1.0-1.1 (2.6 in the first), 2.1-2.2 |
| 8 rounds of 5 s | 198-255 | 1.13-1.47 million | 0.8-1.3, 1.8-2.3 |
| 6 rounds of 5 s | 100-128 | 1.18-1.58 million | 0.9-1.1, 2.0-2.5 |

That is 0.7 to 1 µs of CPU a file. A dry run over the same files took 3.7, 8.2 and 4.2 s.

| p99 in ms: idle, rules | read | stat | append | rewrite |
|---|---|---|---|---|
| First run, round 1 | 21.6, 23.3 | 17.3, 21.5 | 48.5, 44.3 | 51.2, 54.7 |
| First run, round 2 | 14.6, 30.4 | 11.2, 25.7 | 21.4, 57.6 | 26.1, 65.3 |
| First run, round 3 | 22.9, 28.6 | 16.0, 24.5 | 40.2, 59.2 | 49.3, 77.4 |
| Second run, all rounds | 19.0, 22.1 | 15.3, 21.7 | 39.9, 68.4 | 46.2, 96.6 |
| Third run, all rounds | 8.5, 9.6 | 5.2, 6.7 | 20.2, 35.8 | 25.0, 38.1 |

**These runs miss the 1.25x bound**: the second has ratios of 1.16 to 2.09, and the third 1.13 to
1.77. The idle periods of the first differ among themselves by up to 2.3x, but the direction is the same
in all three runs. The cause was not found, and no run had an idle core. Creates fell far behind in the
first two runs with or without rules (p99 1.5 to 28 s); in the third their p99 was 131 and 729 ms.
Back-to-back passes are the worst case: with ages of days, a pass starts every 10 minutes.

**On a quiet machine the bound is met, with no change to the engine.** One run on the same 32 cores
with nothing else running, on disk, four rounds of 4 s: 1.49 million files a second in every round,
and a dry run in 1.1 s. So the misses above were scheduling delay. Each class has about 1,600 to 6,400
samples in each row.

| p99 in ms | read | stat | append | rewrite | create |
|---|--:|--:|--:|--:|--:|
| Idle | 0.84 | 0.61 | 3.19 | 4.48 | 5.13 |
| Rules | 0.86 | 0.46 | 3.70 | 4.02 | 5.64 |

Three idle nodes used 0.142 cores without rules, and 0.148 with rules between passes.

With one command of 128 moves in flight for each shard, 24,000 files of 1 kB moved to 6+3 in 5.8 s, at a
load average near 200. The backlog peaked at 816 files, so the engine and not the migrators set that
pace. It now proposes all commands of a step at once; that gain was not measured.

## Why one busy core doubled the p99

On an 8-core VM the scan used 0.9 cores, yet added 1 to 5 ms to the p99 of every class, about one time
slice. My first guess was that all shards scan at the same instant of a tick; spreading them alone
changed nothing. A yield every 128 inodes did, so requests had been waiting for the scan's core.
Five rounds a run, on disk, 1.48 to 1.59 million files a second in all:

| p99 in ms: idle, rules | read | stat | append | rewrite | create | Worst |
|---|---|---|---|---|---|---|
| Before | 1.8, 3.7 | 1.1, 2.5 | 5.6, 8.7 | 5.8, 8.8 | 9.5, 14.9 | 2.22x |
| Before | 1.7, 3.4 | 1.0, 2.1 | 6.0, 8.7 | 5.8, 8.6 | 9.0, 13.5 | 2.06x |
| Before, on a busy host | 2.9, 4.2 | 1.9, 2.7 | 11.0, 11.7 | 11.3, 12.2 | 21.4, 20.8 | 1.44x |
| Ticks spread over shards | 1.6, 3.2 | 1.0, 2.0 | 6.0, 7.9 | 6.1, 8.8 | 9.9, 13.8 | 2.03x |
| Yields | 1.4, 1.9 | 0.9, 1.2 | 5.1, 5.9 | 4.9, 6.0 | 8.7, 12.2 | 1.40x |
| **Both** | 2.2, 2.1 | 1.4, 1.3 | 6.3, 7.6 | 8.2, 8.4 | 10.9, 11.8 | 1.21x |
| **Both** | 1.9, 2.5 | 1.2, 1.6 | 5.9, 8.1 | 6.5, 8.1 | 10.0, 15.2 | 1.52x |
| **Both** | 1.8, 2.1 | 1.3, 1.4 | 6.8, 7.5 | 7.6, 7.9 | 10.1, 12.2 | 1.21x |

## Watermarks

A controller on the depots' reported usage would keep evicting until the copies were done and the old
segments freed, a lease period later. A coordinator on shard 0 that waits for that never ends a round
while rules keep the queues busy. Both were only reasoned. Instead each shard counts what its files
*will* occupy, and plans from everyone's counts.

**Wrong guess:** I expected used space to follow that count. In the first test, 7 of 13 files moved as
planned, and the tier's usage had still not fallen to that of 7 files after 90 s. I put that down to
shared segments, which are compacted only below half live: with one segment for each file, the same
test passes. The planner now measures the space that stays unexplained for three lease periods, and
lowers its target by it. A test with 40 packed files then gets below `high` in about 40 s, with a
5 s lease period.

## Access times

`relatime` records one read a day, so a rule with a shorter age saw a file in constant use as cold.
Strict atime would cost a log entry for every read. The rule set instead tells mounts an interval of
a quarter of its shortest access age. `O_DIRECT` reads updated no access time at all; they do while a
rule needs it.

## Cancelled jobs

A warning in `exnode status` would need a scan to learn when the files had been migrated again, or
would never clear. `job cancel`, `exnode show` and the manual say how to finish or undo instead.
