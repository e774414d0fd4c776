# Rates without jobs: slow disks, saturated links and a false regression

Unless stated, runs are mirror → 6+3 on otherwise idle 32-core AMD EPYC virtual machines, in three
alternating rounds, with syncs and checksums on and every byte verified. Options were switched in one binary.

## The regression that was not one

Large files on one disk seemed to have fallen from 512-713 to 291-553 MB/s. Eight files, 4 GiB:

| Version | MB/s | CPU s/GB | Writes, thousands | Flushes |
|---|---|---|--:|--:|
| 6163211 | 536; 386; 360 | 2.55; 2.67; 2.90 | 16 | 600 |
| 660105f | 560; 301¹; 649 | 2.78; 6.53¹; 2.80 | 17 | 610 |
| Unpaced connections on loopback | 397; 400; 374 | 2.78; 2.71; 3.01 | 18 | 640 |
| Orders of 96 MiB | 351; 350; 336 | 2.80; 2.68; 3.12 | 13 | 480 |
| Old copies freed without paced truncation | 276¹; 710; 626 | 9.48¹; 2.78; 2.89 | 17 | 600 |
| Shared directory syncs | 224¹; 358; 427 | 8.85¹; 2.90; 3.14 | 17 | 580 |
| All four, appends of 4 MiB, half the workers | 405; 414 | 2.38; 2.41 | 8 | 470 |

¹ The host took the virtual CPUs away.

The ranges of the two commits overlap. The device's counters explain the spread: in every version, writes
start at 1.1 GB/s, stay at about 400 MB/s for a varying time, and tend to recover once old copies are
discarded. Halving the requests does not move that plateau, so it seems to belong to the virtual disk, which
has just taken three copies of the data set. `fio` had reported 1,240 to 1,270 MB/s because it wrote only
2 GiB. It now writes the three copies first. Freeing without truncation may gain, but lies within the same
spread, and was not kept.

Wrong guesses: encoding at the source (a local cluster's migrators have no `host`), paced connections (they
are used on loopback, but cost nothing measurable), and the new position records (no more flushes).

## Slow destination disks

`bench.site --shared-cores --load 0 --mebibytes 8192`, two sites at a time on 16 cores each, with TLS. In
MB/s; the rooflines are 1,059 with seeks and 1,258 with a quota.

| Version | `seeks` | `iops` |
|---|---|---|
| Before | 408; 403; 430 | 596; 639; 652 |
| Appends sized for 512 ms instead of 64, and aligned to checksum groups | 422 | |
| Fragments of 16 MiB while the destination is the bottleneck | 472 | |
| One directory sync for all files created before it | 469 | |
| **All three** | 469; 490; 487 | 650; 744; 866 |
| The same, with orders of up to 1/4 of the backlog instead of 1/16 | 524 | |
| Always orders of 96 MiB and appends of 4 MiB | 688 | 894 |

Larger appends gain nothing alone, since an order of 16 MiB has fragments of 2.7 MiB. The adaptive rule
still made about 255 orders against 110 in the last row, probably because a job this short plans about half
of its bytes before it knows its bottleneck. The last row was not chosen, because it would leave most
workers idle in small jobs that links or cores limit (reasoned). A backlog above 24 GiB a shard gets such
orders anyway.

## Network bytes

A log of every claim showed three leaks, none of them the 500 ms rule that
[encoding location](encoding-location.md) suspects:

| Leak | Size | Change |
|---|---|---|
| A shard knew no host for migrators that had only polled it, as after a change of leader | 20 of 210 orders on an overloaded machine, 1 to 5% of the bytes on an idle one | Polls name the host |
| A host with 3/4 of an order counted as its source | 4 to 6% of the bytes | 31/32; 2 to 4% remain |
| A verdict of links or cores lets every remote worker take an order | 0 to 35% of the bytes: 1.56 to 1.86 for each byte. With the larger orders, 22 to 48%: 1.75 to 1.96 | It must last 5 s instead of 2 |

## Saturated links

With links of 400 Mbit/s, 114 of 414 claims failed with "cannot read inode", at 177 MB/s and 2.23 network
bytes for each byte. Without jobs nothing paces a link, a piece of 1 MiB can take over a second, and only
its header counted as progress. A migrator then requested the other copies too, and gave up after 2 s.
Single runs on a busy machine, where only the counts are firm:

| Version | Failed claims for each GiB |
|---|--:|
| Before | 12; 19 on the idle machine |
| Within a piece, the socket's last received data counts as progress | 4 |
| A late attempt that advances also restarts the timeout | 1² |

² Few orders left their source in this run.

## tmpfs

3 GiB on 16 cores of a machine with other load. The runs last under 2 s.

| Version | MB/s | CPU s/GB | Huge page faults |
|---|---|---|--:|
| Default | 1,952; 1,755; 1,873 | 5.2; 5.5; 5.4 | 740 |
| Appends of 1 MiB | 2,016; 2,147; 1,905 | 4.9; 4.8; 4.5 | 510 |
| Reads of 1 MiB | 2,155; 2,201; 1,682 | 5.1; 4.8; 4.9 | 550 |
| Reads of 1 MiB, appends of 512 KiB | 2,711; 2,790; 2,538 | 4.4; 4.5; 4.2 | 270 |
| Unpaced connections | 1,865; 1,827; 1,291 | 5.2; 5.3; 5.3 | 660 |

The kernel's zeroing of new pages takes 31% of the samples, its spin locks 15%, copies 10%, CRC32C 4% and
coding 1.5%. Small buffers gain 45% here, partly because a short job touches less new memory. They were not
kept: they multiply the requests to a disk, where they were not measured. Sizing transfers by the device's
request cost is the next thing to try.

## Swaps

300,000 files of 256 bytes on the same 16 cores and one disk; one series of two migrations for each row, no
bytes verified. The drift between the first and last rows exceeds every difference, so nothing was kept.

| Version | Swaps a second | CPU µs a file |
|---|---|---|
| Default | 150,123; 152,654 | 74; 74 |
| 16 scan commands in flight instead of 2 | 139,633; 124,965 | 79; 96 |
| Also 16 swap commands instead of 4 | 124,535; 124,715 | 91; 94 |
| No compaction on deletion markers | 143,916; 124,418 | 78; 91 |
| Default | 118,852; 128,182 | 95; 91 |

## Together

Mirror → 6+3 with default settings on a 32-core AMD EPYC virtual machine with one ext4 disk. Versions
alternate, the source is cold, and every byte is verified. The host took away a fifth of the CPU time in the
first round, a twentieth in the second and none in the third, which ran out of time before 481a1f2.

| Measure | 2a12591 | 6163211 | 481a1f2 | Target |
|---|---|---|---|---|
| 2 GiB on one disk, MB/s | 593; 646; 815 | 1,183; 979; 1,269 | 1,253; 1,203 | 1,380: 4 × CephFS's 345, or 85% of `fio`'s 1,623 |
| Its CPU s/GB | 8.3; 8.1; 5.5 | 3.0; 3.2; 2.1 | 3.2; 2.7 | 2 |
| 30,000 files of 16 KiB, a second | | 30,051; 53,340 | 23,464; 49,269 | 50,000 |
| 4 GiB on tmpfs, MB/s | | 1,404; 4,849 | 2,084; 3,830 | 6,600 |
| Links of 400 Mbit/s, 6 GiB, MB/s | | 195 | 222 | 270 |
| Its network bytes for each byte; failed claims | | 2.57; 63 | 1.78; 0 | |
| Disks with seeks, 8 GiB, MB/s | | 391 | 584 | 953 |
| Its network bytes for each byte | | 2.20 | 1.58 | 1.55 |
| Its CPU s/GB, with TLS, tmpfs and a software switch | | 19.2 | 13.1 | |
| 512 and 8 `archive` writers, MB/s | | | 1,173 and 1,240; 0% staged | |
| Limit of 60 MB/s: rate; deviation in 50 ms; peak | | | 58; 38%; 2.2x | |

CephFS, `fio` and the last seven rows ran once. The two versions' sites ran at the same time, on 16 cores
each. Migrations of the first four rows last 0.6 to 3 s; 4 GiB on disk gave only 300 to 650 MB/s in earlier
runs. Small files were slower than 6163211 in both pairs, with 35 to 50% more CPU time in the migrators; the
cause was not found.
