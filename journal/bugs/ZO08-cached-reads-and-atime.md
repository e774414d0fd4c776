# ZO8: rules demoted a file that was read from cached pages

**Found by:** an independent model-run test of rules.

**How it showed:** `unaccessed_for = "8s"` moved a file that `sendfile` read every 0.4 s through one descriptor.

**Cause:** The kernel serves cached pages without a request, and keeps no access time for FUSE files.

**Fix:** While rules use access times, a file counts as read from its first page read until its last close.
The first version counted only the handle that had filled the pages; an independent model-run retest showed that
overlapping opens defeated it (RJ1). The second also counted pages that an `O_NOATIME` backup had filled beside any
other handle, even a write-only one (RD2). Now neither counts, as the manual recommends `O_NOATIME` for that purpose.

**Rejected:** Dropping the pages once in each interval would be exact, but a drop can detach pinned pages (R10).

**Test:** `tests/regressions/jobs/test_rule_access_times.py`.

**Cost:** A file that stays mapped is never idle, even if nobody reads it. Reads of only those pages that a
concurrent `O_NOATIME` handle has filled go unnoticed.
