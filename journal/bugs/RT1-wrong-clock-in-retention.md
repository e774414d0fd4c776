# RT1 and J59: one wrong clock emptied the trash

**Found by:** an independent, model-run test.

**How it showed:** A leader whose clock was behind gave entries an expiry in the past, or stopped expiry. One that was ahead ended periods an hour early, erased the change feed, and made a schedule delete its oldest snapshots.

**Cause:** All three compared wall clocks of different leaders and times.

**Fix:** They use a clock of the shard that only monotonic time advances: see [the design](../shard-clock.md).

**Cost:** 20 bytes in each log entry and 9 in each record of the feed. Time without a leader does not count.

**Test:** `tests/regressions/retention/test_wrong_clock.py`, and `KeepsThePeriodWhateverTheWallClockShows`. That replaces `DoesNotFollowAClockThatJumpsAhead`, which expected an early expiry.
