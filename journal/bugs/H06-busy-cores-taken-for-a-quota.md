# H6: busy cores are taken for a volume with a quota

**Found by:** the history check at 9108852, in a run of 30 minutes beside the test suites.

**How it showed:** Two migrations took over 180 s, one with "depot stalled an append", and a repair of one segment took 140 s. In one
period of 86 s a shard handed out 11 claims. The run's `pacing_state_file` showed that the depots had recognized a quota.

**Cause:** A background piece was timed by the wall clock, on a thread in the idle class. On busy cores most pieces are fast and a few
wait long for a core, which is how `QuotaController` recognizes a quota. On tmpfs, at a load average of 500, it did so within 20 s.
The 34 depots of a local cluster then shared one slot and 12 to 19 syncs a second. By the code, each background request then waits up to
700 ms, and a depot runs two at once. `SeekDetector` could take flash for a disk in the same way.

**Fix:** `BlockedTimer` subtracts the thread's CPU time and its time in the run queue.

**Test:** `tests/unit/depot/busy_cores_test.cpp`.

**Cost:** Four system calls for each piece of a transfer of 128 KiB or more, while pieces are limited, and a descriptor for each such thread.

**Second cause:** A stopped process, or another program on the same disk, also looked like a quota. With the quota forced in the state
file, a migration of the history check took 90 s without any fault. Two fault runs failed on healing timeouts. There were three errors.

- All depots of a shared device fed one detector, so one stall of the disk appeared in several consecutive blocks. They then shared one
  volume's rate of 100 requests a second.
- On a private device too, the pieces in flight during one stall could fall into two blocks, which could also lie minutes apart.
- Every later stall renewed the limit, although stalls at the least rate show that the limit does not prevent them.

**First attempt:** Small requests waited at most 40 ms for a quota, and syncs 160 ms. In one run of 100 s each, migrations took 4, 3, 4 and 90 s
before that, and 2, 1, 1, 7, 33 and 46 s after it. It treated the symptom, and is removed.

**Second fix:** A shared device is not measured, as for seeks, and the controller has left the state file. On a private device, pieces that stall
together count once, the two blocks must end within 2 s of each other, and five stalls in a row at the least rate suspend the limit.

**Measured:** All depots of a local cluster were stopped for a mean of 60 ms after every 50 ms, beside one job, on a busy machine. Three migrations of 154 MB took
8.9, 11.6 and 13.0 s before the second fix, and 4.4, 5.9 and 6.4 s after it; one cluster each. With stops of a mean of 0.7 s, single migrations took up to 44 s before it and 32 s after it,
as claims failed and were repeated. All of them ended.

**Tests:** `DoesNotTakeTheStallsOfASharedDeviceForAQuota` and three cases of `QuotaControllerTest`, in `tests/unit/depot/device_scheduler_test.cpp`.

**Cost:** Daemons that share a volume with a real quota have only the limit from jobs' latency, unless `background_bandwidth` is set.
A short burst of frequent stalls on a private device cannot be told from a quota. It limits that one depot to 100 MiB/s or more for 2 minutes,
and only while it serves jobs. In one run of `bench.site --profile iops`, all twelve depots still recognized their real quota, within 4 s of each other, and none dismissed it.
