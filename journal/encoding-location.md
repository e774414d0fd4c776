# Encoding at the source or at the destination

## Problem

Mirror → 6+3 cost 1.8 to 2.1 network bytes for each byte where every host has all tiers, and 2.2 to 2.6
with separate hosts for each tier. Orders mixed many copysets, and any idle migrator took any order.

## Bounds

With separate tiers, the new fragments must arrive: 1.5 bytes for 6+3, and 1.4 for 10+4. A host with a
mirror copy reads nothing remotely, so it reaches 1.5. A destination host reads 1 and sends 8/6: 2.33.
But a source then sends 1 byte instead of 1.5. With 8 sources and 12 destinations on links of 50 MB/s,
sources alone give 267 MB/s, destinations alone 257, and the best mix 324.

No host holds more than a sixth of a 6+3 segment. One encoder gathers at least 5/6 and sends 1.4: 2.23.
On a destination host it is 1 + 1.3, and on a host with both 2.13. Sending the data fragments directly
and only the parity through an encoder costs 1 + 5/6 + 0.4, the same 2.23. Passing partial parity along
the six sources costs more, since four parity cells exceed a source's share of a stripe.

## Results

`bench.site --shared-cores --load 0 --mebibytes 3072`: 27 namespaces on 8 cores, tmpfs, heavy-tailed
files, every byte verified. Bytes are those of the switch's ports. Each cell has network bytes for each
byte, and MB/s. Runs last 7 to 23 s, and stolen time varied widely.

| Version | Cores scarce | Links of 400 Mbit/s | Destination depots of 20 MB/s |
|---|---|---|---|
| Before | 2.23, 353; 2.25, 353; 2.26, 409 | 2.45, 195; 2.47, 186; 2.57, 180 | 2.30, 140; 2.24, 146; 2.28, 142 |
| Orders from common hosts, open to any migrator | 2.12, 361 | 2.25, 211 | |
| Only at the destination | 2.40, 384 | 2.41, 192 | |
| Only at the source | 1.56, 441¹ | 1.56, 212 | |
| At the source unless links or cores are scarce (chosen) | 1.55, 413; 1.78, 371 | 2.01, 220; 1.97, 219 | 1.76, 143; 1.74, 147 |

¹ A run of an adaptive version in which no order left its source.

6+3 → 10+4, 2 GiB on 43 namespaces, one run each: 2.45 at 494 MB/s before, and 2.28 at 651 after. The
preceding mirror → 6+3 on that overloaded machine cost 2.94 and 2.20.

The chosen rule misses 1.55 in most runs: a fifth of the bytes are encoded at the destination although
that gains nothing. The probable causes, not separated, are the first seconds of a job, which are limited
by cores, and the rule that a shard without a claim gives an offer to anyone after 500 ms. Encoding only
at the source has the fewest bytes, but gives up the destinations' links and cores, which separate
machines would show more than these shared cores do.

## Wrong guesses

- That keeping orders at the source would be enough. Forced, it still gave 1.87 to 2.00: a shard learned a
  migrator's host only from its first request for a claim, so the first orders went anywhere. A migrator now asks
  every shard when it starts.
- That one verdict of "cores" should release the orders. Jobs start that way, and all idle workers then
  take an order at once. Requiring 2 s lowered the last column only from 1.81 to about 1.75.
- That one threshold of CPU load serves both to [name the bottleneck](bottlenecks.md) and to find spare
  cores. At 10% idle, nearly saturated hosts took orders (1.72 in the first column).
