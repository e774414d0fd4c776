# Coding many streams directly

## Problem

512 sequential writers under `archive` ran at a fifteenth of the rate of 8. An account's dirty memory leaves
each under 1 MiB, and a 10+4 stripe has 2.5 MiB. So every byte was staged as five copies and coded later.

## Options

| Option | Verdict |
|---|---|
| More dirty memory | Not built: 512 streams need 1.8 GiB for one stripe each, and more streams need more |
| Admit only as many writers as can fill a stripe | Not built: it stalls ranks that write in lockstep |
| One segment with a short stripe for each batch | Not built: 14 allocations for each MiB |
| Share stripes, and pad an incomplete one with zeros | Not built: a trickle of writes would cost a stripe each |
| Share stripes, and stage an incomplete one | Chosen |

An upload is packed only if two stripes of other short uploads are pending. A single `fsync` therefore
never waits for a partner, and the write-back state machine need not know about packing. Short uploads
count less against the thread limit, or 24 threads would not hold two stripes for each of 8 shards.

The costs: an upload that stages its remainder leaves under one stripe of dead bytes, and deleting one of
the files frees its space only through compaction.

## Results

A throttled local cluster on tmpfs, 8 cores. Writers of 1 MiB requests in one directory write 2,560 MiB
in all, which a second mount verifies. MiB/s:

| Version | 8 writers | 512 writers | Staged, MiB |
|---|--:|--:|--:|
| Before | 907; 1,009; 1,030 | 58; 63; 65 | Not counted |
| Packing alone | 1,179 | 113 | 8 |
| Also waking one waiter for memory at a time | | 565 | 8 |
| Also packing into four segments in turn (discarded) | | 552 | 8 |
| Final, alternating with the first row | 1,125; 1,211; 1,208 | 384; 554; 538 | 22; 8; 8 |

Packing removed the staging but gained little. The guess was that one segment's encoder had become the
limit; four segments changed nothing. The limit was that each commit woke all 512 blocked writers.
What limits the final version was not profiled.

With packing alone, 64 writers reached 859 MiB/s. 512 writers of 128 KiB requests in 64 directories
reached 276 and staged 11% of their bytes: each shard fills its own stripes. With dozens of shards, one
mount's dirty memory cannot hold two stripes for each, and more is staged.
