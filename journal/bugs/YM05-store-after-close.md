# YM5: the stores of a closed file can replace a later write (partly fixed)

**Found by.** An independent model-run test of the client. Its other case is [YC1](YC01-write-of-dead-job.md).

**Symptom.** A program maps a file, closes it, stores and exits without `msync`. On a slow tier, those bytes replace what another mount
has saved after the exit.

**Cause.** The pages follow the last FLUSH, and nothing waits for the RELEASE that saves them.

**Fix.** `munmap` and an exit wait for the replies to the file's page writes. Once a descriptor of an `O_RDWR` handle has been closed, the mount
delays the last 8 of those replies until their bytes are saved. It delays none during its own drop of those pages, or during `mmap`, which both write
one page at a time. If the lease has lapsed at the last such handle's RELEASE, the unsaved stores become conditional: up to 4 pages are lost, and
the next `fsync` says so, where another mount has changed the same bytes or saved that page from a mapping.

**Still open.** Stores that such a drop or `mmap` has taken from the kernel and that are unsaved at the unmapping, other than in that case of a lapse. Reasoned: one of several
processes that unmap at the same moment can also leave early, and before Linux 6.16 a page's write-back ends before its reply.

**Failed attempts.** A build saved every page before its reply. `msync` of 2,048 separate pages took 12 s. While the mount was cut off from the depots, another
mount's write waited 22 s instead of 0.01 s. A later build that still delayed during `mmap` took 60 s instead of 2 for that call, after 256 MiB of stores.
Linux 7.3 names the caller of a page's WRITE; a kernel that waits for the reply but names no caller has that cost (reasoned).

**Rejected by reasoning.** YC1's condition on the whole file: two programs that store to separate ranges on two mounts and exit would lose bytes without any fault.

**Test.** `tests/regressions/mount/test_closed_mapping.py`, with an expected failure for the open case.

**Cost.** For such a file, `msync` of 2,048 separate pages took 1.3 s instead of 0.08, and a `read` of a dirty page 3 ms instead of 0.2; 256 MiB of consecutive
stores took as long as before (one run each, 32 shared cores at a load average of 120). An unmapping waits for an outage, and can block its process's other threads.
Another mount's change of the delayed pages waits with it, and a cut-off mount cannot drop them.
