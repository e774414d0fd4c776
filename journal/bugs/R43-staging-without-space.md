# R43: short files of a nearly full tier filled the staging tier (partly open)

**Found by.** An independent model-run test of the data path.

**Symptom.** 144 MiB were accepted with 23 MiB available, and `mirror` then had no space.

**Cause.** Between the users' reserve and that of migration, bytes were staged but never coded. A burst
could also stage more than the tier holds before coding began.

**Fix.** Between the reserves, bytes are staged on the policy's own tier, which limits them, and where
compaction codes them. Above, each shard limits its staged backlog to its share of the tier's space. A
burst that left 93 MiB on the staging tier left 2 MiB, from segments that were already reserved. Without
a migrator, the wait ends and a burst can still stage more.

**Failed attempt.** Past the limit, bytes were at first staged on the policy's own tier. Their copies
took the space for coding, and an independent model-run retest (RD3) got `ENOSPC` at 60% of the
available space.

**Wrong guesses.** Half the space for a single shard left 51 MiB in one of two runs, presumably because the
map shows coded bytes late. The burst's first test required that no file stay staged. Those on the full tier itself
are coded at about one in 2 s, and harm no other tier, so it now measures the staging tier.

**Second failed attempt.** After the 10 s wait, a shard gave `ENOSPC` if its backlog exceeded the tier's space.
Without a migrator, that ended the burst at 64 MiB. But a task counts the span of its ranges: two one-byte writes at
the ends of a 40 MiB file made the second short file fail, with 21 MiB available. A false `ENOSPC` loses
buffered writes, so the change was dropped. A fix needs an exact count of staged bytes.

**Third failed attempt.** After that wait, a shard staged on the policy's own tier once its backlog exceeded the
tier's space. Without a migrator, and with 249 MiB available, a burst of 312 MiB was still accepted. It put 491 instead of
629 MiB on the staging tier, and its copies took 138 MiB of the space for coding.

**Why coding paused.** The 10 s wait expired in two of seven bursts, and later in two of six, always just before migration's reserve. The rest of the burst was then accepted at once, and
80 MiB stayed staged. Placement allows for a fragment of half a reserve unit, 164 KiB on those depots, but the smallest orders appended 260 to 452 KiB. So the map showed space for coding
while a depot refused every order. Bytes are now staged on their own tier once two cells no longer fit. None of twelve bursts then ran away; each left 0 to 3 whole MiB.

**Still open.** Segments that are already reserved take a few MiB more, which exceeded the test's limit in three of those twelve. Nothing is limited after the 10 s wait, as without a migrator.

**Test.** `StagesOnTheOwnTierOnceADepotWouldRefuseACodedCell`, and `tests/regressions/data/test_staging_space.py`; its burst is an expected failure. For a while that was
weakened to one shard and a limit of 16 MiB. It again has the default shards and 3 MiB.

**Cost.** Near the limit, short writes wait for coding, for up to 10 s at a time: with four shards, that
burst of 62 MiB took 56 s.
