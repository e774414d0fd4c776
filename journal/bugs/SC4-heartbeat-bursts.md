# SC4: heartbeats arrived in one burst

**Found by.** A run with 2,000 mounts, and an independent, model-run test on one machine.

**Symptom.** Ten seconds after a change of leader, 55 to 100% of the mounts still got their heartbeat replies within the same 50 ms.

**Cause.** A new map or leader answered all held heartbeats at once, and all then got the same hold time.

**Fix.** A session's heartbeat is held until a phase of the 300 ms period that its ID determines. A random hold time of 150 to 300 ms would also spread them,
but would add a third to their rate. The node answers every 10 ms instead of every 50, and a new map wakes 32 heartbeats in each of those ticks. A new leader
still wakes all, as failover waits for them.

**Test.** `tests/regressions/scale/test_heartbeat_bursts.py`.

**Cost.** The period is 300 ms instead of 300 to 350. With 2,600 clients, the last learns of a new map up to 0.3 s later.

**Remaining.** A mount without cached values still renews, [every 600 ms](../lateness-without-load.md#the-rate-of-heartbeats) in a large cluster.
