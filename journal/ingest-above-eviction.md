# Ingest that outruns eviction

## Problem

An ingest of 20 MB/s into 3.6 GB of SSD got `ENOSPC` for 132 of 467 files while the capacity tier was almost empty. The first pass after
the high watermark only built the histograms, and the next came 30 s later. A full tier refused a write after 5 s, whatever was being evicted.

## Options

They were compared by reasoning. `test_ingest_above_eviction_rate.py` checks the result.

| Question | Option | Result |
|---|---|---|
| When to evict | Without any pause | Each pass asks every shard for its histogram, so small shards would flood each other |
| | **After twice the pass's duration, from 1 to 30 s** | Chosen |
| What a writer does on a full tier | Write to the watermark's policy | Breaks I3, and users chose the tier for its speed |
| | A longer timeout | A tier of pinned files would block its writers for as long, and a slow eviction would still exceed it |
| | **Wait while the shards report files to evict and progress** | Chosen |
| How the shard says so | `kBusy` | Built first. The metadata client retries it within the call, which holds an upload thread and ends as a timeout, so as `EIO` |
| | **`kNoSpace` with a mark** | Chosen. A mount of an earlier release ignores the mark |

## Wrong guesses

- That a full tier reaches the shard. The mount refused the upload from its own cluster map, so it now asks the shard if the tier has a watermark.
- The test first set `write_timeout` to 2 s, and failed in 2 of 8 runs, whose logs were not kept. A full tier then has 0.5 s, and the
  cluster map takes a second or more to show it, which is the likely cause. The test now keeps the default and stops the migrators instead.
- That a full tier always has something to evict. Large writers [filled a small one with uncommitted bytes](bugs/uncommitted-bytes-fill-tier.md).

## What remains

- Writers are not slowed before the tier is full. Then all wait, small ones too.
- The backlog that the shards report is that of all rules, so another rule's migration can prolong a wait that will fail.
