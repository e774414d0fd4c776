# Priority instead of a rate at the device

**Problem.** On emulated hard disks, migration kept 15% of its own rate beside jobs. The [rate controller](device-rate.md)
could only trade rate for latency: a read that meets a piece waits for all of it, however rare the pieces are. Without jobs,
a fragment of 16 MiB cost about nine seeks: four for its appends, four for its checksum blocks, and the sync's.

## Set-up

`bench.site --profile seeks` on an idle 32-core AMD EPYC virtual machine: mirror → 6+3 of 12 GiB, twelve disks of 150 MiB/s
with their write caches off, TLS and syncs on, every byte verified. A seek with its rotational delay takes 11.6 ms for a read
and 12.4 ms for a write. Unless a row lists several runs, it is one run.

The emulation was corrected first, for old and new programs alike. It charged a commit of the file system's journal for each
file's sync. On ext4 (a loop device, counted in `/proc/fs/jbd2`), four direct writes to new files, four `fdatasync` calls and a sync of
the directory made one commit. The copy into tmpfs now overlaps the device's time, as DMA would.

## Without jobs

| Design | MB/s, whole job | Share of the disks' time in transfers |
|---|--:|--:|
| All changes | 795; 797 | 0.65; 0.74 in the steady state |
| Merged transfers of 8 MiB instead of 16 | 713 | 0.59 |
| No merging | 418 | 0.34 |
| No grouping of syncs | 718 | 0.61 |
| One piece in flight, and checksums written separately (4 GiB) | 160 | 0.16; 0.59 in lost rotations |
| Orders that shrink later at a job's end (a quarter of the backlog instead of a sixteenth; not adopted) | 797 against 795 | |

The rows after the first also had that last change. A second series had migration in the idle class, cheaper TLS records,
and merged appends that no longer pass through the queue as empty jobs. Those changes were not separated.

| Design | Without jobs, MB/s | Beside jobs, without the limit from their latency |
|---|--:|---|
| Defaults | 860 | 680 MB/s; reads at 1.34, writes at 1.68 |
| Syncs wait up to 1 s instead of 400 ms | 833 | |
| The same, and 512 MiB of queued requests instead of 256 (96 instead of 32 for a connection) | 855 | 666 MB/s; reads at 1.29, writes at 1.43 |

Neither was adopted. Both series' windows were void by their controls (1.11 to 1.22), mostly for the fast classes.

## The size of a piece

Beside 1,000 calls a second, with 4,700 samples a class and without the limit from jobs' latency.

| Two pieces of | MB/s | Reads' p99, paused → running, ms | Ratio [90%] | Lost rotations a second |
|---|--:|---|---|--:|
| 128 KiB | 599 | 27.5 → 35.2 | 1.28 [1.22-1.35] | 2.5 |
| **256 KiB** | 615 | 29.6 → 35.3 | 1.19 [1.18-1.34] | 1.1 |
| 1 MiB | 599 | 26.9 → 44.5 | 1.65 [1.56-1.93] | 0.4 |

Below 256 KiB nothing is gained, because the longest wait is then the seek back to the stream, which no piece size shortens.

## Against release 1fbb2f0, with the default settings

Alternating runs with 3,300 samples a class. Reads are the worst class throughout. All are void by the fast classes' controls.

| Version | MB/s at the ratio | Reads' p99 while paused, ms | Without jobs, MB/s |
|---|---|---|--:|
| 1fbb2f0 | 179 at 2.15; 180 at 1.94; 192 at 1.81 | 17.9; 19.0; 18.9 | 391 |
| Priority | 549 at 1.33; 438 at 1.41; 188 at 1.40 | 25.3; 23.4; 22.2 | 846 |

The limit from jobs' latency sees slow reads and lowers the rate, to its least value in the third run, but the ratio does not
fall. On disks it only costs rate. That least value has since been doubled, and these runs were not repeated. They also freed
deleted blocks at background CPU priority. That is not in the tree, since its gain is unmeasured and lease renewal waits for it.

The paused p99 is higher than the release's. A faster migration has more files on the disks, which explains the first two runs.
It does not explain the third, at the release's rate; the cause of those 3 ms was not found.

## Reconstruction of delayed reads

A client that had waited 18 ms for a read decoded it from six other fragments. The commit "Reconstruct a read that is
delayed by 18 ms" has that version, and the next one removes it.

| | MB/s | Reads' p99, paused → running, ms | Disks' time in positioning for reads |
|---|--:|---|--:|
| Without | 680 | 30 → 41 | 0.09 |
| With | 386 | 43 → 63 | 0.30 |

It loses in every column. Each reconstruction takes six more disks from their streams, and waits for the slowest of six seeks.
A variant in which the depot itself reports a long wait was not built. An earlier simulation found a gain for that only at
10 reads a second on a disk or fewer, with hundreds of disks.

## Other migrations and devices

| Without the limit from jobs' latency | MB/s | Reads | Writes |
|---|--:|--:|--:|
| 6+3 → 10+4, with consecutive reads of an allocation | 494 | 1.41 [1.35-1.45] | 0.99 |
| Volumes of 200 IOPS | 486 | 2.22 [1.01-2.75] | 1.19 |

That first row had a prototype which is not in the tree: the commit "Serve an allocation's background reads consecutively on a
disk that seeks", which a later one withdraws. It was not measured by itself. By calculation, a seek for each read of 683 KiB bounds twelve
sources at 520 MB/s before any job's read or sync.

Writes never reach the disks. Their ratio follows the CPU load of the shared storage cores: 1.2 to 1.3 at 390 to 490 MB/s, and
1.4 to 1.7 at 600 to 680.

## What failed, and wrong guesses

- **A lease of 100 ms on the disk's turn.** One piece behind a few requests outlasts it. A second stream then starts, each piece
  pays a seek, and both stay that slow. With a disk slowed threefold, a lease of 1 s raised the rate from 162 to 231 MB/s.
- **Journal records added after each file's sync.** Another thread's flush committed them one by one, in the middle of the next
  transfer. The records are now added after the last file's sync.
- **A buffered write of the partial last block.** It cost a seek at the sync, for about every second fragment. It is now padded.
- **Merged appends as empty jobs.** Each passed through the whole queue before the allocation's next append could enter it.
- **Buffered writes with controlled writeback** would merge appends and checksums without any of this code. It was not built: it
  needs 256 MiB of dirty pages for each disk, which the kernel's own writeback would start to write without priority.

## What remains

[Later work](seeks-before-reads.md) scheduled the remaining seeks, made the pieces after a seek smaller, and measured other loads and migrations.

- Flash has the same window as a disk, and was measured only on tmpfs. A shared real device was not compared with the rate controller.
- No real hard disk was measured. One with its write cache on may pass for flash; a timed direct read would recognize it.
- Compaction and the coding of staged bytes share migration's class, since a request carries only three priorities.
- ext4 discards freed blocks at its next commit, so steps of truncation do not keep a large deletion from delaying syncs.
