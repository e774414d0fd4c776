# Write-back in ordered batches

## Problem

A stream must keep uploading while a commit is in flight, a retry must never land over a later write,
and a 4 KiB append with `fsync` should cost two round trips and no thread hand-off.

## Options

- **One dirty map with a version for each range**, from which every retry is rebuilt. Reasoned only and
  rejected: uploads and overwrites then race range by range, and appends have no offset to key by.
- **Immutable batches that commit in order.** Chosen. A retry re-sends its own batch, and the order of
  commits keeps it below later writes. Readers and depots share the buffers without locks. The cost is
  that bytes overwritten in a later batch are uploaded twice.

The commit is asynchronous even for `fsync`: an interrupted caller stops waiting, but the outcome is
still learned, so a signal loses no data.

## One sender was the bottleneck

The first version sent one batch of a file at a time, to keep its extents contiguous. The guess was that
FUSE would limit a stream. A profile of a 6+3 stream put 55% of the mount's samples in that one
serialized sender: 38% in `sendmsg`, which the RPC layer calls inline, and 16% in coding and checksums.

Moving large sends to the I/O threads was not tried, because those threads also carry metadata replies.
Instead up to three batches are sent at once, each to its own segment. A batch takes the lowest free
stream, so a slow writer stays contiguous and a fast one gets extents of 16 MiB.

`dd bs=1M count=1024 oflag=direct conv=fsync` on a fresh local cluster on tmpfs, no throttle, alternating
the two builds. The 32 cores were shared (load average 41 to 53), so the figures are noisy. MB/s:

| | One sender | Three senders |
|---|---|---|
| Write, mirror | 536, 553, 313 | 1,100, 761, 556 |
| Write, 6+3 | 943, 961, 539 | 1,600, 1,300, 1,000 |
| Read back on another mount, mirror | 1,800, 1,500, 1,200 | 1,600, 1,300, 808 |
| Read back on another mount, 6+3 | 1,600, 1,700, 1,300 | 1,300, 1,500, 1,200 |

Writes gain 35 to 105%. Reading back was slower in all six pairs, by 8 to 33%; the cause was not
investigated, and shorter extents are the likely one.

## Read-ahead

Prefetched bytes are keyed by segment and offset instead of the file's data version, so a reader keeps
its window while another mount appends. The first threshold, 32 KiB of sequential reads anywhere, was
raised to 4 MiB for runs that start inside a file: the kernel splits a large random read into sequential
requests, which would have prefetched four times its length (reasoned, then fixed by a unit test).
