# PM6: a limited user's `open` gave `ESTALE` for a name that another mount replaced

**Found by.** An independent, model-run check of the promises.

**Cause.** Only OPEN kept an inode from deletion. The limit slept for up to 1 s between LOOKUP and OPEN, in both of the kernel's attempts.

**Fix.** A delayed request without a handle holds its inode until 250 ms after that delay, or until the same user removes the file.

**What failed.** The first version held it for 1 s after every delayed request. An independent, model-run test then got a false `EDQUOT` in 15 of 30 writes after a removal (NW1).

**Test.** `test_limited_open.py` and `test_limited_quota_release.py` in `tests/regressions/mount/`.

**Cost.** If another user or mount removes the file meanwhile, its quota is freed up to 1.5 s later.
