# Compaction beside a migration

## Problem

With the source tier 84% full, 45-114 claims of a mirror → 6+3 job failed on swap conflicts. A job
empties shared segments gradually, so it creates compaction candidates itself. In a tier with under 25%
free they were due after 6 s, whatever the job was doing.

To confirm it: 8 files written in interleaved 256 KiB pieces (705 MB) on six depots of 400 MiB, then a
job limited to 25 MB/s so that it lasts as long as a large one. Unthrottled tmpfs, a loaded machine,
one run each.

| | Copied | Failed claims | Seconds |
|---|--:|--:|--:|
| Before | 952 MB | 1 | 28.4 |
| After | 705 MB | 0 | 28.3 |

The conflicts were the smaller cost. Most compactions won their race, and the job copied their output again.

## Options

Only the last was built, and its two parts were not measured separately.

- Never compact a file that has a task. A paused or unplaceable job would then hold dead space, against I11.
- Only exclude concurrent orders on one segment. That removes the conflicts but not the extra copies.
- That exclusion, and compaction waits for a queue that swapped in the last 6 s, unless the queue is
  slow by its limit or the tier is down to the users' headroom.
