# Cached copies

## Problem

A rule reheated a file by migrating it to `mirror`. That wrote three bytes for each byte, lowered its tolerance from four depots to two, and a later cooling encoded it again.
A rule that cooled a file by its modification time moved the file's readers from 1 ms to 12.

## Design

Only the chosen options were built. The others were rejected by reasoning, and have no measurements.

| Decision | Chosen | Rejected |
|---|---|---|
| What a copy belongs to | A file range, in a second exnode | A range of a protected segment. That could never be stale, and would serve snapshots too, but every swap and compaction would lose or re-key the copy, and cooling is a swap |
| Invalidation | The write's own command unmaps its range | A data version in the copy: one appended byte would discard the copy of a whole file, and nothing would free it |
| Installation | The ordinary swap, told apart by the target's policy ID | A new command. As it is, the migrator did not change, and one of release 1fbb2f0 makes copies |
| The policy ID | One that is in no cluster map | A one-copy policy in the map: a user could give it to a file, and repair would call its loss data loss |
| Who chooses the source | The shard, in its reply to `GetLayout` | Both layouts in the mount: a fallback would save one query, but the layout cache and read-ahead would each need two maps |
| Dropping a segment | Its live bytes become 0, and its extents dangle | Unmapping them: each of a large file's segments would cost a scan of its whole exnode |
| Repair, drain, compaction | Drop, and prefetch again | Moving the fragment: each planner would have to know that the segment protects nothing |
| The victim under pressure | The oldest segment | The least recently read file: files share segments, so evicting them frees an unknown amount |
| Keeping a copy at cooling | The move waits for the copy | Both at once: the swap changes the source, so the installation fails and the bytes are read again from disks. Keeping one fragment of the mirror: other files share that segment |

A new prefetch does not displace older copies. A rule whose files exceed the tier would otherwise copy them in a circle.

## Measurements

`python3 -m bench.cached_copies` replays seven days of 15 s each. There are 400 archived files of 16 KiB to 16 MiB. Each day has 60 sessions, which pick a file by a Zipf law whose
ranks drift, and read 40 random blocks of 16 KiB over half a day. One session in 20 overwrites a block. Both rules keep a file fast for a day after its last read.

The depots had the local cluster's throttles (`archive`: 10 ms) and tmpfs, with durability and checksums on. The three rule sets of a seed ran at the same time, on 20 shared cores of a machine with a load
average of 57 to 158. So the byte counts are reliable, and the latencies are comparable only within a seed. Each cell gives seeds 1, 2 and 3.

| Rules | Copied by migrators, MB | Written to depots, MB | On `ssd` at the end, MiB | Read p50, ms | p90 | p99 |
|---|---|---|---|---|---|---|
| No reheating | 0 | 4, 3, 2 | 0 | 11.0, 11.7, 10.7 | 13.1, 15.2, 11.9 | 18.2, 21.4, 16.6 |
| Promotion to `mirror` | 486, 658, 660 | 1,180, 1,487, 1,532 | 188, 202, 234 | 0.83, 1.50, 0.60 | 3.9, 6.0, 2.3 | 14.1, 15.6, 12.5 |
| `cache_for` | 251, 302, 315 | 254, 304, 317 | 80, 81, 78 | 0.81, 1.44, 0.60 | 3.7, 5.7, 2.1 | 14.0, 15.5, 12.4 |

Copies move 46 to 52% of the bytes that promotion moves, and write 20 to 22%. The latencies are the same. **Neither improves the p99** much: a session's first reads come from disks under both
rules, and they are more than 1% of the reads. The compression overstates that share, as the second in which a read is reported and a pass runs is 1.6 hours of the trace. Only an explicit prefetch avoids those reads.

## Mistakes

- Copies cost [a write its space](bugs/copies-cause-enospc.md), [a rebuild its space](bugs/copies-block-rebuild.md) and [the backup its restore point](bugs/copies-outdate-backup.md). Dropping them early
  was not enough: everything that waits for space, or holds it, has to know that copies are disposable.
- A full depot's copies were at first prefetched again. On a small tier they filled the next depot, since the cluster map shows written bytes late. They are now evicted.
- **Wrong guess.** In a first run, 16% of the reads were slow with copies and 10% with promotion. The suspected cause was that a mount which had been idle for seconds missed the announcement of a copy.
  A test for that passed without any fix, as a shard remembers a reader for a minute, and counting the bytes read from `archive` showed no difference: the gap was the machine's load. A mount that
  is idle for longer does miss the announcement, so layouts of cold files now expire after 60 s. That expiry has no test.

## What remains

- The trace has not run on an idle machine, and the rate of a prefetch has not been measured. Nor has the cost of one more get for each extent of a commit and each layout query.
- Users have no shares of the cache, and a prefetch is not a job: it has no bandwidth limit, and `exnode job list` does not show it.
- `exnode status`, `df` and the metrics do not tell copies from other used space. A dry run of the rules and `rules explain` do not predict copies.
- A copy covers the whole file, and the cache tier is always `ssd`.
- Evicting a file unmaps all its copies in one command, like a truncation, and `exnode show` counts them in one query.
- A paused depot costs each mount one hedging delay for each file every 10 s, until the depot is marked down.
- The simulator has no copies. A seeded model test (`copies_test.cpp`) and the history check cover their races.
