# PM6: a limited user's `open` gave `ESTALE` for a name that another mount replaced

**Found by.** An independent, model-run check of the promises.

**Cause.** Only OPEN kept an inode from deletion. The limit slept for up to 1 s between LOOKUP and OPEN, in both of the kernel's attempts.

**Fix.** A request that a limit delays holds its inode until 1 s after that delay.

**Test.** `tests/regressions/mount/test_limited_open.py`.

**Cost.** A timer for each delayed request, and a removed file's space is freed up to 2 s later.
