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
were saved under a quota of 1 KiB, and the overwrite gave `EDQUOT`. Stored reservations of quota had no attempt,
nor had exact quotas across shards: four shards each accept an inode under a quota of one
(`tests/regressions/data/test_quota_enforcement.py`, an expected failure). For mappings, see
[older kernels](../older-kernels.md).

**Test.** `tests/regressions/mount/test_interrupted_calls.py`; an expected failure for `fallocate` in
`test_open_limits.py`.
