# Listings held every migration at its lowest rate

**Symptom.** Beside users who ran `ls -l` 20 times a second, a job of 2 million files stayed at 20 MB/s for each migrator, or about 15,000
files a second. With no migration at all, `PaceController` counted 0.92 to 1.05% of the queries as slow, where it aims at 0.8%.

**Cause.** All queries shared one baseline. A page of a listing took 7 ms and a lookup 0.14 ms. Pages were just under 1% of the queries,
so the p99 was that of the lookups, and every page exceeded it.

**Fix.** Mounts report listings under a tier of their own. [small-file-limits.md](../small-file-limits.md) has the figures.

**Test.** `LatencyReportTest.ListingsDoNotShareTheBaselineOfOtherQueries`.
