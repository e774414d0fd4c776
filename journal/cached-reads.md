# Reads from the kernel's cache

**Problem.** Every `read` is a FUSE request, so warm 4 KiB reads reach about 20,000 a second, against over 600,000 on file systems that
answer from the page cache.

**Design.** See [cached reads](../docs/internals/mount-pages.md#cached-reads). An earlier model-run experiment tried these options.

| Option | Result in that experiment |
|---|---|
| Cached read-only handles with `EXPLICIT_INVAL_DATA` | 4,367 of 70,177 reads were stale while the mount and its watchdog were frozen |
| The same with `AUTO_INVAL_DATA` | None was stale. Chosen. It gave R10 three new triggers until the mtime was withheld from the kernel |
| Drop the pages at the last close | Rereading 500 small files took 465 ms, against 324 ms with direct handles and 240 ms with kept pages |
| Cached writable handles | Appends hung, and unaligned 4 KiB writes were 16 times slower |
| `FOPEN_NOFLUSH` | Closing a read-only descriptor no longer released the process's `fcntl` locks |

**Gain.** Three alternating runs on 12 shared cores, with a file of 128 MiB on unthrottled mirror depots on tmpfs:

| Row | Off | On |
|---|---|---|
| Warm random 4 KiB reads a second | 7,724; 23,847; 19,462 | 475,261; 481,499; 556,225 |
| Warm sequential reads, MB/s | 642; 1,313; 1,394 | 2,189; 2,215; 2,528 |
| First sequential read, MB/s | 497; 788; 1,127 | 512; 817; 1,120 |

**Why it is off.** A cached `read` can return zeros that nobody wrote ([CR1](bugs/CR01-cached-read-of-zeros.md)), which a direct one never does.
The case is ordinary: a host writes a log and reads it, and another host truncates it.

Nothing else found that. With the setting on, none of the 197 tests of mappings, 108 of the mount and 170 integration tests failed. Two runs of the
history check were meant to take an hour each, but ended after 33 and 30 minutes without their final audit, because migrations on the overloaded
machine passed their timeout. Their only wrong reads were two page faults that failed while the harness was stopping the mounts. The stress test of the
file's end had passed too, because its changes followed each other. R10's two expected failures now read with `O_DIRECT`, since a cached read
pins no page and they would pass falsely.

| Option for a safe default | Verdict, by reasoning |
|---|---|
| Cache only files that have not changed for a minute | A handle cannot become direct again when its file changes later |
| Cache on read-only mounts | Avoids CR1, but `read` would still join K21, and the race that ext4 has too |

**What remains.** CR1, and older kernels.
