# J56: a burst of stalls limits a depot for 2 minutes

**Found by:** the review of the fix of [H6](H06-busy-cores-taken-for-a-quota.md).

**How it showed:** Two stalls within 64 pieces, on a private device that is otherwise fast, limited the depot's background work to 128 MiB/s for 2 minutes.
Every stripe with a fragment on that depot had that rate.

**Cause:** While it lasts, a burst of stalls looks exactly like an exhausted quota. Afterwards there are no stalls in either case: the burst is over, or the limit
prevents them. `QuotaController` never made the one experiment that tells them apart, which is to end the limit.

**Fix:** The first limit ends 4 s after the last stall. A quota then stalls again, and gets 24 s, and after that 2 minutes. 1,024 fast pieces without a limit start the series anew.
A single step from 4 s to 2 minutes was rejected on paper, because two bursts a few seconds apart are common.

**Measured:** One run each on a local cluster on tmpfs, beside a job that synced ten appends a second to the destination depot. That depot was stopped twelve times for 90 ms.
Before the fix, the migration then stayed at 106 to 142 MB/s for the 12 s observed. After it, three seconds had that rate and the fourth 1,617 MB/s.

**Test:** `EndsTheLimitSecondsAfterEachBurstOfStalls` in `tests/unit/depot/device_scheduler_test.cpp`. Two tests of the limit of 2 minutes now exhaust the quota three times first.

**Cost:** A volume with a real quota is exhausted twice more in its first half minute beside jobs. On an emulated volume of 200 IOPS, the depot recognized it at 0, 4 and 29 s.
In 40 s, 4 of 391 synced appends took over 30 ms, against 1 of 393, and the migration had 111 against 116 MB/s; one run each.

**What remains:** Stalls of 30 ms that recur less than 4 s apart keep the limit until five have met the least rate. Depots on a shared device still recognize no quota.
