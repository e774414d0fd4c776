# R10: bytes that `read` put into a mapping were lost (partly open)

**Found by.** An independent model-run test of the mount.

**Symptom.** `pread` into a shared mapping, `msync` and `fsync` succeeded, and whole pages were zeros.

**Cause.** Every handle is direct, so the kernel pins the destination during a READ. Any drop detaches pinned
pages, and the mount dropped all pages after each commit, also its own.

**Fix.** Own commits drop nothing. For another mount's change, the shard's ring of changes says which pages to
drop. An unlock writes pages back by opening and closing the file, and a failover keeps them while their lease
lasts. The kernel still drops all pages at every `mmap`, so a synchronous read from this mount finds its
destination with `PROCMAP_QUERY`, or in `/proc/TID/maps` before Linux 6.11, and also writes the bytes to the mapped file.

**Failed attempts.** The first version of that write did not drop the range beforehand. Earlier stores were
then written back over it, and all 8,192 pages of a test were wrong. A prototype's wait for READs in progress
saved nothing, since pinning precedes the request.

Handles without `direct_io` avoid the drop at `mmap`, and passed the expected failure. But the kernel then split appends
at its pages, so that even records of 2,401 bytes were torn, and the coherence tests hung.

**Given up:** `invalidate_complete_folio2` detaches a page whatever its pins, and no request marks the end of a
transfer. So these remain: pins by another file system's `O_DIRECT`, AIO or RDMA, and reads by an
untraceable caller, beside an `mmap`, a change of that page or a lapsed lease. The mount receives no request
for such a pin or for `mmap` (`fuse_file_mmap`).

**Attempts to report the loss.** A prototype searched, at each page write, the threads of the file's openers for a read into
that page, and recorded a lost write. The expected failure then gave `EIO` in 3 of 3 runs. But the WRITE of a drop equals that of
a harmless write-back, so an `msync` during a read failed too, and the read's bytes were not saved. It was undone. In another
trial, a pipe that held the detached page did show the late bytes. No event says when to release such a page, so that
was not built. The kernel refuses long-term pins of these mappings: registering one with `io_uring` gave `EFAULT`.

**Why no mount can prevent or report it.** In Linux 6.12, `invalidate_complete_folio2` keeps only a dirty page, and `fuse_launder_folio`
sends no request for a clean one. In a trial, another file system's read pinned a page, `msync` cleaned it, and `mmap` returned while
the mount was stopped with `SIGSTOP`. The bytes were lost in 3 of 3 runs, and saved in 3 of 3 without that `mmap`.

**Attempt with FUSE passthrough.** A minimal FUSE server on Linux 7.3 opened its file in three ways. Another file system's read pinned a page, `msync` cleaned it, and then came an `mmap` or an invalidation. Three runs agreed.

| Backing file | Requests for a fault | For `msync` | The server gets a synced store | It gets the read's bytes after `mmap` | After an invalidation |
|---|---|---|---|---|---|
| None, as now | READ | WRITE, FSYNC | Yes | No | No |
| A local copy | None | None | No | No; only the copy does | No; only the copy does |
| A cached handle of a second FUSE connection | READ | WRITE, FSYNC | Yes | Yes | No |

With a local copy, `msync` succeeds without any request, so it would confirm bytes that only this host has. Each open would also have to download the whole file. The second connection cures only the
`mmap`: a change of the page or a lapsed lease still loses the bytes. It needs root, and a second kernel inode and open for every file, since the OPEN reply decides. Neither was built into the mount.

**Attempt for untraceable callers.** A prototype gave `EINTR` to their READ if any page was written during it. Beside a loop of `mmap`,
it still lost 1 of 73,728 pages, against 4 of 71,680. By reasoning, that drop came between the pin and the request, or just before the
reply. It was undone.

**Test.** `tests/regressions/mappings/test_shared_mappings.py`; `test_read_into_mapping_*` in
`test_mapped_array.py`, with one expected failure, and the expected failure `test_pinned_page_survives_mmap_on_a_stopped_mount`.

**Cost.** One more record for each commit but a file's first, in a ring of 262,144 for each shard (not
measured). Measured in three alternating runs against 17f7a9b, on tmpfs without throttling, on 32 shared cores
at a load average near 200: a cached 4 KiB read by a user with a writable mapping took 51 to 70 µs instead of
23 to 27.
