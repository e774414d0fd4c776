# Ending a recursive job in a tree that keeps changing

**Problem.** Discovery ended after four waves without a newly stamped directory. One job never ended
while directories were renamed into its tree. Two jobs never ended under plain `mkdir`, because a new
directory inherits only one stamp. The wrong guess had been that inheritance made new directories free.

This is concurrent marking with an insertion barrier, which needs a quiet moment to finish.

| Option | Outcome |
|---|---|
| Stop visiting added directories after some waves | Reasoned only. Misses a file that moves, inside a new directory, from an unscanned part of the tree to a scanned one |
| Count only directories older than the job | Reasoned only. Misses the same file, and old directories can be renamed in for hours |
| Refuse renames into the tree until the scans end | Reasoned only. Stalls users for the length of a scan |
| Log removals from the job's start (snapshot at the beginning) | Reasoned only. Every rename in the cluster pays during every job, and every job migrates what left its tree |
| Check that a logged inode is still in the tree | Reasoned only. The walk up races with renames, and a file records only one of its names |
| **Start with the insertion barrier, and switch to the removal log under churn** | Chosen. A quiet tree pays one lookup for each removal |

Shards switch at different times, so both barriers overlap for two waves. The age limit is taken at
the seal, not when logging begins: otherwise a file could move from a shard that does not log yet into a
directory that already counts as new. The thresholds of 4 and 32 waves were not tuned.

With scans made to ignore the log, `JobChurnTest.FindsFilesThatAlwaysMoveAheadOfTheScan` fails for all 8
seeds. With the thresholds lowered so that jobs advance from their first wave, 300 seeds of the metadata simulation pass.

## Identical jobs

64 jobs on 32,000 files did not end in 100 s. Each stamp looked up and rewrote the stamps of all
other jobs: about 2,000 record writes for each file. A job now joins an existing stamp with one record.
Creating that tree and running 1, 8 and then 64 jobs took 34 s in all, in one run without throttles, on
32 cores at a load average above 50. Merging identical jobs was rejected: each can be paused, limited or
cancelled alone, and overlapping trees would gain nothing.

## `policy unset --recursive`

It walks the tree from the client. Running it as a job would give the guarantee above, but it descends
through other users' directories under the kernel's permission checks, which shards do not make.
The walk instead repeats until two passes agree: at most 8 times, or 32 once it has seen an entry move.
An entry that is moved out of the way of every pass is still missed.
