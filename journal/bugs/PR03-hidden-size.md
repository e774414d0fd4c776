# PR3: `SEEK_END` returned 2^62

**Found by.** An independent model-run check of the promises.

**Cause.** A file without a lease gets a false size ([K18](K18-stale-without-lease.md)). `SEEK_END` reads the kernel's size after its
GETATTR, and nothing ordered the two. `FIONREAD` reads it without a request.

**Fix.** After a `SEEK_END`, the size is hidden only once the inode's lock has been free. The false size keeps the real one's low 32
bits, which are all that `FIONREAD` reports.

**The watchdog.** It raises the sizes as its mount dies, and cannot take that lock. With 24 callers on one CPU, a `SEEK_END` that had
got one of the mount's last replies returned 2^62 + 1 in 3 of 3 runs at 1fbb2f0. If a `SEEK_END` was answered in the last 400 ms, the
watchdog now drops the pages at once, and raises the sizes only after another 400 ms, while the dead mount's leases still hold.

The watchdog's size keeps the low 32 bits of the last size in a reply.

**What remains.** A caller that gets no CPU for those 400 ms, and `FIONREAD` on a dead mount after a write that no such reply has followed (reasoned). Rejected by reasoning: no size makes
`lseek` fail, and the watchdog has no path by which it could take the inode's lock.

**Test.** `tests/regressions/mappings/test_hidden_size.py`.
