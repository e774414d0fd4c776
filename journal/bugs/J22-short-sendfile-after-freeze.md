# J22: a short `sendfile` after a freeze of the host is K20

**Found by.** One of 12 runs of `test_growing_file.py` in a cgroup that was frozen for 1.5 s at a time ([POSIX testing](../posix-testing.md)).

**Reproduction.** One mount appended with `O_SYNC`, and a loop of `sendfile` followed on another. All processes were stopped for 1.5 s, the watchdogs too.

| Order of resumption | Freezes with short calls, of 12 |
|---|--:|
| Random, at once | 0 |
| The reader's mount and its watchdog 300 ms after the others | 3 |

In those three, the first and the last short call ended exactly at the size from before the freeze, and the last came 8 to 24 ms after that mount's resumption. So the shard had outwaited the mount's lease, and the kernel
answered from its old size before the mount ran again. The original run had an overloaded machine, which can supply that delay. It left no trace, so this shows a sufficient cause only.

**Why no mount can fix it.** The kernel ends a splice at its own size without a request, and only a write to `/dev/fuse` changes that size. No process that has it open runs, as in [K20](K20-dead-watchdog.md) and
[K21](K21-suspend.md). The shard would have to wait for a frozen mount without a timeout.

**Test.** `test_frozen_mount_gives_no_false_end_of_file` in `tests/regressions/mappings/test_two_mounts.py`, an expected failure.
