# K50: gaps in POSIX behavior (partly fixed)

**Found by.** It was already a documented limit.

**Fixed.** A call that gives `EINTR` has had no effect: a surviving caller gets it only from a wait for a
lock (R7) or a query (M6).

**Still open.** `fallocate` reserves neither space nor quota; stored bytes are immutable, so every overwrite
needs new space. Quotas can be exceeded across shards. `MAP_SHARED` gives `ENODEV` on Linux 6.1, whose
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

**Second attempt, withdrawn** (eb6f54d2, [K50.patch](../patches/K50.patch)): users and groups got the projects' grants. That test passed, and five simulated shards got exactly 100 of 100 inodes.
A shard whose demand failed granted itself its shard limit. An independent, model-run retest then found these stalls:

| ID | Case, on two shared cores | With grants | Without |
|---|---|---|---|
| VQ1 | Four workers with temporary files of 100 kB, under a quota of 400 kB | 35 files; longest call 3.5 s | 393 files; 0.16 s |
| VQ2 | The first create on a healthy shard while shard 0 is down, far from a user's and a group's quota | 6.2 s | 0.01 s |
| VQ3 | Two `chown`s on two shards, 6 s after that outage | Both pass, beyond the quota | The same |

By reading: a met demand stays protected for 0.5 s after its space is freed, the sender of demands does not remember that shard 0 is down, and no round lowers a shard's own grant.

That retest advised keeping the change with a fix of VQ2, by which five users once blocked a sixth for 31 s. The quota was exact (20 files of 20, against 60), and held through failovers, added shards,
`meta recover` and 150 users. It was withdrawn because an unfixed stall ranks above an exceeded quota.

**Test.** `tests/regressions/mount/test_interrupted_calls.py`; an expected failure for `fallocate` in
`test_open_limits.py`.
