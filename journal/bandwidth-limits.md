# A smooth bandwidth limit

## Problem

The limit delayed whole orders of 0.25 s, each of which then ran at line rate.

## Options

| Option | Verdict |
|---|---|
| Smaller orders | Not built: an order is a segment, so the limit would multiply segments for good |
| A token bucket in each migrator | Not built: the shares of a job's limit would need another protocol |
| The order names its duration, and the migrator moves a stripe at a time | Chosen. Orders grew to 0.5 s |

A paced order lasts as long as its bytes are worth, so on ordinary workers a job on 8 shards would occupy
8 of them permanently. It runs on a thread of its own.

## Results

Mirror → 6+3 at `--bandwidth-limit 60MB/s` on 8 cores, with network bytes sampled every 50 ms.

| Set-up | Version | MB/s | Traffic: mean | Standard deviation | Maximum | Idle samples of 100 |
|---|---|--:|--:|--:|--:|--:|
| One file, local cluster | Before | 62; 61; 61 | 150 | 281; 264; 266 | 763 | 75; 71; 71 |
| | After | 60; 61; 61 | 151 | 51; 53; 46 | 344 | 3; 3; 2 |
| A tree, 27 namespaces | Before | 58 | 135 | 38 | | |
| | After | 59 | 115 | 35 | | |

The tree gained nothing: divided among the shards, its orders were already about one stripe. A stripe
still leaves at line rate unless link pacing divides it, which it does beside applications.
