# Freeing space without losing data

## Problem

F2: with millions of allocations, renewal must cost little, orphans must go within one lease
period, and no delay or stale answer may free referenced bytes. The same exchange should find
allocations that a depot has lost.

## Options

| Option | Cost for 10 million allocations | Verdict |
|---|---|---|
| Expiry frees, as in IBP | A renewal for each allocation | A late renewal loses data. Not built |
| A full listing in each round | About 70 MB a round (computed, 7 bytes an ID) | Cost follows stored data. Not built |
| A replicated release queue for each depot | Follows churn | Needs log entries for acknowledgements, and finds neither an old disk nor a zombie's late write. Not built |
| Unconfirmed list and digest tree | Idle: 22 bytes. 1,000 scattered releases: 36 requests, 4.1 MB, 170 ms | Correct alone, but each release costs a whole leaf |
| **The same, with recent releases in the leader's memory** | 1,000 scattered releases: 1 request, 7 KB, 9 ms | Chosen |

The last two rows are from `layout_costs`, with the store in memory, in one run on a shared machine.
The list of recent releases alone cuts the traffic 590-fold. It needs no durability, as the digests
find whatever it loses.

## Details

- **The digest covers lengths.** A digest of IDs would miss a fragment that an old disk holds in a
  shorter version. An uncommitted tail makes the digests differ once after a restart; the depot then
  hashes the length that the shard states.
- **A restarted depot presumes that everything is confirmed.** Presuming the opposite would list all
  allocations after each restart. Loading 10 million took 2.2 s, and the first round 22 bytes.
- **Buckets are ID ranges, not hash classes,** so a leaf is a range scan of an existing index.
- **Digests are replicated state.** In the leader's memory, each election would scan the shard. The
  price is three counter updates for each fragment at its close and its release, merged within a
  command.
- **Absence from a bucket frees nothing.** It only makes the depot ask about that ID, so one function
  decides every release, from one permanent fact.
- **A reported missing allocation stays in the depot's digest.** Otherwise each round would narrow
  down to it again until its repair.

## Many shards

Requests are per depot and shard, so 600 depots and 64 shards send 8,800 a second at P = 20 s. Each
shard had its own timer, and the cost was in wake-ups and system calls, not in the requests' work.

| Option | Idle cores of the depots | Of the 3 metadata nodes |
|---|---|---|
| A timer for each shard | 3.24, 3.37, 3.31 | 1.72, 1.71, 1.72 |
| **One timer, and one write for each node** | 1.26, 1.10, 1.25 | 1.18, 1.08, 1.16 |

These ran on one 8-core virtual machine, not alternated. A request that spans shards would also merge
the replies. It was not built: it needs its own routing and retries, and at the recommended P = 2 min
there are six times fewer requests.
