# R16: a healthy mount's mapping was stale for seconds

**Found by.** An independent model-run history check.

**Symptom.** A load gave the old byte up to 4.5 s after another mount's `fsync`.

**Cause.** Mount and shard ended a revocation after 1.2 s, although the drop still waited for dirty pages or a
fill.

**Fix.** Neither times out the revocation of an open file while its holder renews, also across a failover.
That needs the early replies of [K30](K30-page-fault-deadlock.md), and caused
[G2](G02-fill-holds-revocation.md) and [G3](G03-truncation-deadlock.md).

**Test.** `tests/regressions/mappings/test_stale_page_behind_slow_fill.py`; `ConfirmedRevocationTest`.

**Cost.** A change waits as long as another running mount needs to write back its dirty pages in the changed
range (reasoned).
