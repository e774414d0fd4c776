# K50: gaps in POSIX behavior (partly fixed)

**Found by.** It was already a documented limit.

**Fixed.** A call that gives `EINTR` has had no effect: a surviving caller gets it only from a wait for a
lock (R7) or a query (M6).

**Still open.** `fallocate` reserves neither space nor quota; stored bytes are immutable, so every overwrite
needs new space. Quotas can be exceeded while a shard is unavailable. `MAP_SHARED` gives `ENODEV` on Linux 6.1, whose
kernel refuses it for direct handles. Each refused write or mapping is reported.

**Given up:** the reservation of space. Even the strongest allocation fails: after 32 MiB of zeros were saved and
other files had filled the tier, an overwrite of those zeros gave `ENOSPC` at `fsync`. So would glibc's emulation
after an `EOPNOTSUPP`. That emulation reserves no quota either, as usage counts single bytes: its writes for 64 KiB
were saved under a quota of 1 KiB, and the overwrite gave `EDQUOT`. Stored reservations of quota had no attempt: they need
a new record and a change to every commit's accounting. For mappings, see [older kernels](../older-kernels.md).

**Failed attempt:** exact quotas. Four shards each accept an inode under a quota of one
(`tests/regressions/data/test_quota_enforcement.py`). The attempt divided the remainder evenly, and
after a refusal withdrew it from all shards and gave it to those that had refused. That test then passed. But of three
concurrent files of 26, 26 and 45 KiB under a quota of 100 KiB, the last was lost with `EDQUOT` in five of five runs,
against none before. A false refusal loses buffered writes, so it was dropped. A shard would have to request an amount.

**Second attempt, kept:** the projects' grants do that, so users and groups now have them, for each quota that is set at format version 5. That test passes, and in `quotas_test.cpp`
five shards get exactly 100 of 100 inodes. Two shards that cannot communicate must either wait or risk the excess, and the released behavior is to proceed. So a shard whose demand
fails grants itself its shard limit, and a round ignores the grant of a silent shard.

*Cost, reasoned:* a round, with a query to each shard and two commits, for each eighth of the remainder. The first round or demand of an outage waits 3 s. Near the limit, a write waits up to 0.5 s for
another shard's unused grant. A newly added shard has no limit for a user for 0.5 s. Nothing was measured at scale.

**Test.** `tests/regressions/mount/test_interrupted_calls.py`; an expected failure for `fallocate` in
`test_open_limits.py`.
