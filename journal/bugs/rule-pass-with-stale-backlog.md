# A long rule pass deferred files for a backlog that had shrunk

**Symptom.** A rule that matched 2 million files moved 1,745,086 in its first pass, and 1,735,025 in another run. The rest waited 30 s for the next.

**Cause.** The engine read its queues only at a tick at which it was idle. A pass that is slower than `scan_rate`, as beside users, is busy
at every tick. So its count of the backlog only grew, reached the limit, and looked stalled. It then deferred files until a tick's budget
of 50,000 inodes was spent. Its view of the tiers' space was just as old.

**Fix.** The engine reads both again whenever a step's moves have been applied.

**Test.** `RulesTest.PassThatNeverPausesSeesItsBacklogShrink`, which selected 2,048 of 4,096 files before.
