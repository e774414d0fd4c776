# No declaration for an uncontended change

**Problem.** Since the fix for [RM2](bugs/RM02-late-rename-of-open-file.md), each change of a name or an attribute was three requests in
sequence: the declaration of an intent, the command, and the question whether every replica has it. Each is one more chance to wait behind
a migration.

**Design.** The command carries a claim, which the leader accepts if no other session can have seen its keys since the mount was last
known to be alive. [Late commands](../docs/internals/namespace.md#late-commands) has the steps.

| Option | Result |
|---|---|
| Remember each key's last reader for the whole term (a prototype) | Unsafe after a change of leader, and every key is in time marked as read |
| A leader's clock in the command, and a table of the times until which keys may be cached | Rejected by reasoning: one lookup would send a key's changes down the slow path for 60 s, also after its revocation |
| A counter of observations, with exact checks of the leases | Chosen. It needs no clock, and the first change's revocation opens the fast path |
| Refuse a claim, and let the mount declare | Rejected by reasoning: three requests for a contended change, instead of two. The refusal is therefore the declaration |
| Send the second attempt under a new sequence number | Rejected by reasoning: an earlier attempt may be in the log of a former leader, and both would apply |
| Always claim | Rejected by reasoning: a removal that starts during an outage could not be killed. Now that holds only for one that starts within 250 ms of the leader's last reply |

**Gain.** Operations a second through one mount, in three alternating runs of `python3 -m bench.posix --policies mirror --groups changes
metadata --seconds 1`. The whole cluster ran unthrottled on tmpfs and 12 cores of a busy machine, so its syncs cost nothing.

| Row | Declared intents | Claims |
|---|---|---|
| Create, one thread | 505; 437; 553 | 758; 596; 709 |
| `chmod`, one thread | 637; 481; 598 | 905; 789; 789 |
| Rename, one thread | 603; 308; 551 | 718; 695; 784 |
| Unlink, one thread | 601; 303; 586 | 690; 698; 803 |
| Create in one directory, 16 threads | 550; 480; 545 | 708; 679; 653 |
| Create, 16 threads | 6,118; 2,154; 5,613 | 6,716; 5,973; 6,564 |
| `chmod`, 16 threads | 7,001; 6,511; 6,261 | 6,096; 7,046; 5,591 |
| Rename, 16 threads | 5,165; 5,621; 5,004 | 4,970; 5,231; 3,434 |
| Unlink, 16 threads | 6,021; 5,675; 6,251 | 4,493; 6,997; 4,450 |

Serial changes gain 18 to 40%. With 16 threads, the medians of the last three rows are lower, but their ranges overlap; that is unexplained.

**Two suspected regressions.** Creates beside another mount's `stat` below their directory ran at 108 and 91 a second at 1fbb2f0, and at
144 and 91 before this change, so that cost is not new. The loss of extending 4 KiB writes is real. In 12 alternating runs on a loaded machine, their median
was 22 us at 1fbb2f0 and 35 us now through a write-only handle, and 23 and 30 us through an `O_RDWR` one. `strace` shows the cause: since
[PR1](bugs/PR01-overwrite-appended.md), the mount reads the caller's file position and checks its descriptor, which are five more system calls. They
are what shows that the call belongs to the request, so they stay. A handle whose descriptor a child process has closed repeats them after the write.

**The p99 of 16 appenders.** A benchmark of several file systems gave 100 to 150 ms for appends with `fsync`, just after it had deleted 3 GiB.
In windows of 1 s on ext4 with `discard`, the p99 rose from 9 to 170 ms, and in another run from about 20 to 78 ms, both in the fourth
second after an unlink of 1 GiB. On tmpfs it stayed at 6 ms. A plain `rm` of 3 GiB on the same disk gave 53 and 69 ms. So the likely cause is
that the depots' deletions stall the syncs of their file system. They were not paced or traced here.

**Checks.** The command simulator passed 630 seeds, with mounts that die behind delayed commands. With the check of the observations
removed, it reported a late command at seeds 50 and 89, among others.

**Not built.** Answering lock calls from the leader's memory: if the mount stopped and the leader failed within 200 ms, the file would stay
locked for other ranges too, which is [K24](bugs/K24-false-lock-conflicts.md). Without that exception each call needs a majority, as now.

**Not adopted.** Storing a commit's position on `data_count` depots first, and on the others only after 3 ms. An earlier prototype with emulated syncs
had gained 14% with 16 callers. These are appends with `fsync` a second on mirror, in four alternating runs on one busy ext4 disk:

| Callers | All depots | One depot first |
|---|---|---|
| 1 | 343; 290; 274; 185 | 295; 270; 216; 201 |
| 16 | 3,116; 3,046; 799; 1,585 | 2,967; 1,830; 1,281; 2,068 |

The noise hides any gain, and one caller is rather slower, since it no longer waits for the fastest of three. The change would also leave the evidence
of a rollback on a single disk, where today all three nearly always have it.

**What remains.** A change with keys on two shards still declares its intents, one shard after the other.
