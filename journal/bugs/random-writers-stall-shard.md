# One user's random writes stalled a whole shard

**Symptom.** While 16 mounts filled one file in random order, another user's writes of small files on the same shard had a p99 of
over a second.

**Cause.** A commit has up to 1,024 extents, and each scattered one rewrites a page of up to 128. The leader proposed every foreground
command at once, so a small commit waited for the large commits of all 16 mounts.

**Fix.** `LargeCommitQueue` keeps one commit of many extents in flight, and lets their sessions take turns. The queue precedes the
leader's check for other readers, so waiting in it does not widen that check's window.

| 100,000 blocks of 1 KiB, alternating runs on a machine with a load average of 400 to 600 | Before | After |
|---|---|---|
| The other user's p99 on the same shard, ms (22 to 61 samples, so the longest call) | 1,728; 1,146; 1,615 | 248; 303; 269 |
| The same on another shard | 84; 57; 68 | 61; 79; 61 |
| The writers' time, s | 5.7; 4.6; 5.1 | 5.5; 6.3; 5.6 |

**Tests.** `large_commit_queue_test.cpp` checks the order and the limits, and `test_write_back.py` a failover with queued commits. No
cluster test asserts the latency.

**What remains.** The ratio to another shard fell from about 21 to about 4, and the target is 2. Each command of the other user still waits for
one large commit, which costs about 30 µs an extent. Extent deltas that are merged in the background would remove that. Turns are by session,
since a commit names no user.
