# K24: false lock conflicts

**Found by.** The project's own documents listed it.

**Symptom.** A mount that stopped within 200 ms of a run of lock calls left the whole file locked until its
eviction, even if it held no lock.

**Cause.** It held the file's delegation, and only a delegation's holder knows its locks.

**Fix.** Mounts no longer ask for delegations, so the shard knows every lock. They still recall those of an
earlier release's mounts, for the rolling upgrade.

**Rejected.** A delegation of only the ranges that were requested so far would keep the false conflict for
`flock` and for SQLite, which always lock the same bytes.

**Test.** `test_stopped_mount_blocks_only_its_locked_ranges` in `tests/regressions/names/test_lock_conflicts.py`.

**Cost.** Each lock call is a commit again: nine more in a SQLite transaction. `cost-of-corrections.md` has the times.

**Remainder.** An `flock` or OFD lock that ends by `close` lasts one more round trip. The kernel sends RELEASE in
the background, and FLUSH does not say whether a descriptor is the last. The lock then lasts longer, never shorter;
the closing mount waits for the release, and other mounts repeat a refused `flock` once. `docs/posix.md` lists it.
