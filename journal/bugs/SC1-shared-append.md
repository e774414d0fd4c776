# SC1: simultaneous appends to one file overloaded its leader

**Found by.** A run with 2,000 mounts, and an independent, model-run test on one machine.

**Symptom.** One append from each of 2,000 mounts took over 208 s, with 200 elections and 177 depots marked down. With 200 mounts, each append cost 133 revocations and
`get_inodes` requests.

**Causes and fixes.** Each cause fed the next.

| Cause | Fix |
|---|---|
| Each commit revoked from every mount with the file open, which leased it again | Changes share [rounds of revocations](../revocation-rounds.md) |
| Each waiter copied all pending revocations, and each acknowledgment visited every waiter. Each waiter also revoked from every late session | Waiters are ordered by sequence and by caller, so an acknowledgment visits only those that it releases. Late sessions join a round |
| After a lapse, each revocation started 64 requests without a delay | The retries of a file are merged, and have a growing random delay. Waiting for the renewal caused [NW5](NW5-distant-writer.md), and the counts below still include that wait |
| A reply that was 300 ms late moved a mount to a relay, which resent all its calls | A node whose kernel acknowledges the probe gets 2 s more |
| Each heartbeat and reply of a late session proposed a Raft command | They share the one in flight |
| While renewals were late, each open file was refreshed every 100 ms | The interval grows to 2 s, except for a file whose size may have to be hidden |
| A shard accepts about 1,000 conditional commits from one data version, and the other appenders would take turns (reasoned) | An append takes a turn after five refusals instead of two |
| Raft and the depots' heartbeats shared the mounts' threads | They have I/O threads of their own, and the monitors have a worker thread |

**Result.** Revocations and `get_inodes` requests for each append, on four cores of a machine with a load average of 270 to 480:

| Case | Messages |
|---|---|
| 12, 25 and 50 mounts, `O_RDWR` | 13.7, 11.8 and 12.3; before, 29 and 35 with 25 and 50 |
| 50 mounts, and a leader with at most a twentieth of a core | 19 to 46, of which 4 to 6 are revocations. No relay, election or down depot |
| 200 mounts, with a stall timeout of 100 ms for any round and without the delay of periodic refreshes | 31.5, and 33.9 with a fifth of a core; before, 133 and 59. No election or down depot |

**Test.** `tests/regressions/scale/test_shared_append.py`, `tests/unit/meta_node/revocation_round_test.cpp` and
`ChannelTest.BusyThreadsDelayNoControlChannelAndNoDepot`. In the simulation, every second node uses rounds for any number of holders.

**Cost.** A change that arrives during a round waits for that round's end before its own starts. A metadata node has five more threads. If a proxy acknowledges
bytes that it does not forward, a relay takes over after 2.3 s instead of 0.5.

## On an idle machine

One run of `make scale-test`'s files at 6885b520, on 32 idle cores. The figures are messages for each call.

| Mounts | 25 | 50 | 100 | 200 |
|---|--:|--:|--:|--:|
| Appends to one file | 7.0 | 5.8 | 6.1 | 7.9 |
| The same through `O_RDWR` handles | 6.1 | 6.2 | 8.5 | 9.4 |
| Appends to a file for each mount | 1.6 | 1.7 | 1.8 | 1.4 |
| Creations in one open directory | 4.0 | 4.0 | 4.3 | 4.5 |

None of the append cases had an election or a down depot. With a leader that has a fifth of a core, 200 mounts still cost 34.8 messages for each append, nearly all
`get_inodes`; the median call took 7.8 s, and there was one election. In the same run, the tests of SC2, SC3, SC4 and SC6 passed.

## The remainder

While a starved leader let leases lapse, each lapse dropped the mounts' caches and refreshed their open files. Stopping `lease_inode` at its first accepted grant had no effect above the noise.
[The changes that did](../lateness-without-load.md) brought that case to 13.5, 14.8 and 15.9 messages for each append, without an election, against 21.6 and one election in one run on the same loaded cores. With a whole
core for the leader, 200 mounts took 16.7 and 17.2 messages against 29.1 and 34.0; up to 100 mounts, the difference was within the noise. An idle machine has not been measured again.

Two more costs grew with the mounts:

| Cause | Fix |
|---|---|
| A contended append read up to 1,024 records of earlier changes, on each replica, and was refused beyond that | Each such append records the data version that only appends have followed, so the check reads one record. This is part of format version 5 |
| The eviction of a session was proposed again every 500 ms until it was applied | One proposal is in flight at a time. No test shows this |

The first has `FileOperationsTest.AcceptsAnyNumberOfAppendsFromOneDataVersionUntilAResize`.
