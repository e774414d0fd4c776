# G8: `close` succeeded after lost mapped stores

**Found by.** An independent model-run retest of the first fix for [S6](S06-truncation-of-many-dirty-pages.md). The
bug was older than that fix.

**Symptom.** A write-back lost stores as in [G4](G04-forgotten-copy.md), another handle was closed, and the writer's
`close` succeeded.

**Cause.** The mount only failed the WRITE. `fuse_flush` takes that error from the inode's `AS_EIO` flag, which the
first close or direct read of any process clears.

**Fix.** The mount records a lost write, which every open handle and the next `fsync` report.

**Test.** `test_close_reports_lost_stores` in `tests/regressions/mappings/test_forgotten_page_copies.py`.

**Cost.** As after any lost write, the open handles fail from then on, and their page faults in that range give
`SIGBUS`.
