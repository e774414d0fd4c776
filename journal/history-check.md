# The history check

## Problem

Tests written beside the code share its assumptions. The check had to come from the promises alone,
judge a concurrent history with unknown outcomes, and finish on an hour's record. Recorder and checker
were written and committed before the implementation was read.

## Options

| Option | Assessment |
|---|---|
| Search for a linearization | Reasoned only: exponential, and wrong here, since a write need not be visible before `fsync` |
| One writer a file, compared with a local copy | Reasoned only: misses every race between mounts |
| **Unique values and intervals** | Chosen. Each 8-byte word is a write's ID XOR a pad, so a read names its sources |

A write lasts from its call to the next successful `fsync` or `close` on its handle, or forever. A
read is wrong if its source ended before another write began, and that one ended before the read
began. A read of a saved write also fixes the order of concurrent ones. One sweep over a range map
checks a file. Files are replaced every 20 s, so a write with an unknown outcome weakens few checks.
Checking 13 minutes (218,000 operations) took 7 s and 100 MB.

## Planted bugs

Each was a temporary patch to commit 0953a7f, run once for 30 s.

| Bug | Patch | Faults | Violations |
|---|---|---|---|
| Skipped sync | `DiskStore::prepare_sync` omits `fdatasync` for writes too large for the journal | Power loss | 68 P5; a 10+4 segment was beyond repair, so the cluster never healed |
| Unconditional swap | `find_unchanged_parts` accepts every current extent | None | 10 P2, 12 local-order: reads returned overwritten bytes |
| Early release | `check_allocations` answers "released" for open allocations | None | 13 P1, 14 P5, 383 failed operations |
| Missed revocation | `LeaseTable::revoke_lease` skips one call in 16 | None | 240 P2, 31 P3, 27 namespace, 4 failed operations |

That commit also had the first bug below, which showed about once in five minutes and may account
for one or two of the P2 counts.

The extended check ran against the same four patches on 481bfc0, for 30 s each on 8 cores. Without a
patch it reported nothing.

| Bug | Violations |
|---|---|
| Skipped sync | 66 P5, 4 availability: the cluster never healed |
| Unconditional swap | 5 P2, 7 local-order, 2 lock |
| Early release | 15 P1, 13 P2, 15 P5, 46 lock, 590 availability |
| Missed revocation | 27 P1, 290 P2, 21 P3, 74 namespace, 11 lock, 5 availability |

## Product bugs found

1. **A read ended at the old size (P2).** Twice in 26,000 reads, a read returned end-of-file although
   another mount had saved bytes there 0.2 s earlier. The kernel ignores a GETATTR reply that overlaps
   an invalidation, and the mount drops pages inside that very request. No reply is certain to be
   applied, so the mount now raises the size with a STORE notification. Storing the real last byte
   costs a read and can overwrite a writer's page, and the kernel ignores an empty store, so the
   payload is unreadable: the kernel sets the size, then fails the copy. Nothing can lower the size
   in the same way; `docs/guarantees.md` states that limit.
2. **Stalls of one cache lease with no fault.** Five in 90 s, 1.2 to 1.3 s each, always with a read of
   a file that several mounts append to. The READ held page locks and waited for its mount's append,
   whose reply waited for a revocation, which waited for the pages. Draining appends before every
   read would only narrow the race and slow every reader (reasoned). The revocation now skips the
   pages of such a READ. The same run then had none; its slowest call took 0.85 s at a load average
   of 216 on 32 cores.
3. **A name existed on one mount and not on another.** While one create waited 0.3 s for a revocation,
   a second mount opened the file and a third still answered `ENOENT`. The second could also have
   saved it. A lookup now waits for the name's revocations. The first version missed the moment
   between publishing a batch and revoking its keys, which the regression test hit under load.
4. **A metadata node exited up to 17 s after its disk had space again.** The failure to prepare the
   next log file in the background was reported when that file was needed. It is now retried then.
5. **`stat` showed the size from before another mount's truncation** while this mount's commit was in
   flight: six times in 150 s at full speed. The writer's base size was stale.
6. **Pages filled through an `O_DIRECT` handle were never dropped.** The kernel uses the page cache
   for a mapping and after a short direct read, and the mount judged by the flag. Three direct reads
   got wrong bytes at the end of a growing file. A mapping reproduces the stale pages every time; that
   the three reads had this cause is inferred. A READ without a lock owner now counts as a fill.
   About one stall of the second kind in 150 s had remained, and the next run had none.
7. **A `stat` or lookup raised the size before the old last page was dropped.** A concurrent read then
   saw that page's zero padding: once in 45,000 reads at 4ebcb7e. The mount now extends the file before
   such a reply. That makes the kernel ignore the reply, so it is skipped when the permissions have
   changed, and a SETATTR cannot do it; those windows remain. The regression test failed 2 of 3 runs
   before and passed 33 of 33 after. A 2-minute run with 52,000 reads then found nothing.

8. **Opening or moving a directory that another mount had moved gave `ESTALE`**, during an unrelated
   rename on this mount: 2 to 10 times in a run of 6 to 10 minutes. Fixed in 481bfc0.
9. **An unlock succeeded although its flush had failed.** The next holder read the old record, and only
   a later write or `close` gave `EIO`. It took a room that was down for longer than `write_timeout`,
   which no local fault had been; a 26 s power loss on separate machines gave 120 reports.
   Every 20th episode now adds such an outage. Six of them gave 251 reports before e5bba7e, and none
   after. A lock call now reports lost bytes too, so it may fail wherever a write may.

The hour at f6bd7c9 failed on bugs 4 to 7. Checking it took 36 s and 420 MB.

## Runs before the release

| Commit | Run | Violations |
|---|---|---|
| f6bd7c9 | 1 hour, 930,000 operations, 369 faults | Two reads of wrong bytes, one stale size, two late exits after a full disk |
| 31cedba | 25 minutes, 161 faults | One late exit after a full disk |
| 3619611 | 8 minutes, 53 faults | One P4 report, an error of the check |
| 4ebcb7e | 2 minutes at full speed | One read of wrong bytes at the end of a growing file |
| e813216 | 22 machines, 220 s | None |
| a2bd70e | 10 minutes, seed 22 | Bug 8; a mapping of a dead mount, an error of the check |
| a2bd70e | 22 machines, 430 s, 17 faults | Bug 8 |
| 2180091 | 22 machines, 260 s, 7 faults | Bug 9 |
| 755fb77 | 10 minutes each, seeds 22 and 23; 6 minutes at full speed | Bug 9 with seed 22, after `ENOSPC` |
| 48a0024 | 10 minutes, seed 22 | A lock holder's lost write, an error of the check |
| 8f37a83 | 9 minutes each, seeds 31 and 32 | None |
| 939b954 | 25 minutes, seed 22 | None. A mount grew from 376 to 464 MiB, where the limit was 486 |
| 0e523f6 | 20 minutes, seed 42 | None. That mount shrank from 449 to 384 MiB |

The check missed the bug that 279f789 fixed, zeros in a mapping of a file that another mount appends to,
because it maps only the files that are overwritten.

## Runs that passed before the release

These used the check before its second extension, with the three relaxations described below.

Commit **8f518a2** passed on one machine and on separate machines; 9d28039 has the same product source.
The two 1-hour runs precede its last two fixes, both in the mount.

| Commit | Run | Faults | Violations |
|---|---|--:|---|
| 939b954 | One machine of 8 cores, 1 hour, `--seed 1`, 2.9 million operations | 325 | None |
| 939b954 | One machine of 8 cores, 1 hour, `--seed 7`, 3.3 million operations | 359 | None |
| 9d28039 | One machine of 8 cores, 28 minutes, `--seed 12`, 1.2 million operations | 155 | None |
| 8f518a2 | 22 machines, 540 s, 452,000 operations | 20 | None |
| 8f518a2 | 22 machines, 60 s, 60,000 operations, then a power loss of all | 1 | None |
| 8f518a2 | One machine of 8 cores, 15 minutes, `--seed 43 --combined 0.6`, 780,000 operations | 90 | None |
| 939b954 | 22 machines, 530 s, 485,000 operations | 20 | None |
| 939b954 | One machine of 8 cores, 25 minutes, `--seed 22`, 1.4 million operations | 151 | None |
| 939b954 | One machine of 8 cores, 15 minutes, `--seed 41 --combined 0.8`, 680,000 operations | 90 | None |
| a2bd70e | One machine of 8 cores, 1 hour, seed 1, 1.3 million operations; before locks, mappings and evictions were checked | 404 | None |

Median resident memory in the second and the last quarter of the two hours at 939b954, in MiB:

| Process | Seed 1 | Seed 7 |
|---|---|---|
| Mount, mostly its read cache | 424, 382 | 412, 441 |
| Metadata node | 65, 75 | 60, 74 |
| Migrator | 51, 44 | 49, 59 |
| Depot of the `ssd` tier; the others have 13 to 15 | 27, 26 | 29, 34 |

Only the metadata node grew in both. Its caches were far below their limit of 1 GiB, so an hour does
not show where it levels off; a [heap profile](fault-testing.md#memory-over-an-hour) of an
earlier hour showed no leak.

The 22 virtual machines were 3 metadata nodes with 2 cores, 16 storage hosts with 1 core in two rooms,
and 3 mounts with 4 cores, with a lease period of 5 s. Power loss dropped their unsynced writes. The
faults were logged, so the check accepted errors only on a mount that a fault hit, or while a whole room
was down.

| Fault | Longest call on the other mounts, s: 8f518a2, 939b954 | Failed calls |
|---|---|---|
| None | 2.3 (13 s after all machines restarted), 0.76 | None |
| A storage host loses power, or is cut off fully or one way | 1.00, 0.80 | None |
| A metadata node loses power, or is cut off fully or one way | 1.17, 1.36 | None |
| One room cannot send to the other | 2.6, 1.8 | None |
| All metadata nodes lose power for 26 s | 29, 29 | None |
| A mount loses power, or is cut off fully or one way | 1.7, 5.4 (a lock) | Only on that mount |
| A room is cut off for 14 s | 16, 15 | None |
| A room loses power for 26 s | 25, 21 | `EIO` after `write_timeout` |
| All servers lose power for 4 s | 8.3, 8.3 | None |
| All machines lose power | | Those in progress |

In the longer run of 8f518a2, the two power losses of all machines did not complete on one of them, and
one mount missed a restart. The shorter run repeats that fault alone.

## Locks, mappings and listings

Once mounts cached listings and locks, the check had to cover them.

| Subject | Model |
|---|---|
| Locks | A holder reads a record and replaces it, so the writes form a chain. Two writes that replace the same one show a broken lock, a stale read or a commit after eviction. Ordering holders by time was rejected (reasoned): a section lasts a few ms, less than the skew between machines |
| Mappings | The kernel copies to and from the mapping, so a failed page fault is `EFAULT`, not `SIGBUS`. A mapping or `sendfile` may be stale only while a fault stops or cuts off its mount |
| Punched holes | As a write of zeros, a punch would also have explained a missing end of the file. Sizes are therefore checked in a second sweep without punches |
| Listings | Contended directories get no lease, so a second tree changes 20 times less often |
| Directory renames | A directory with one file is created and removed by a rename, so the model of names applies unchanged. Five more directories are moved into each other by all mounts, and must stay reachable |
| Eviction | No fault had lasted over 11 s, and eviction takes 20 s. Every 15th episode now adds one |
| Write-only handles | A mount leases less of a file that it only writes, so each mount opens a fifth of the files only for writing |
| `copy_file_range` | Its target must be on the mount, so the client copies to a scratch file and reads that |
| AIO | Only reads. A failed AIO write may truncate the file, as `docs/posix.md` says, which would excuse most losses |

Ten evictions in 6 minutes failed three namespace changes, each with `EIO`. In three of them the mount
held a lock delegation. Non-blocking lock calls on each other mount then waited once, for 5.2 to 5.7 s.

## Errors of the checker

| Assumed | Actually |
|---|---|
| Reads never change atime | Mounts use `relatime`. Four of seven files are now read with `O_NOATIME` and keep the check |
| Staged copies are always on `ssd` | The design allows the policy's own tier; count and rooms are still checked |
| A staged segment is on one tier | A repair can put one copy on the other permitted tier |
| `lost_segments` means loss | fsck also counts what its own mount cannot reach during a partition |
| No erasure-coded append is saved once a room is down | Not before the cluster can know it, 2 s later; the outage now counts from 4 s |
| SIGTERM may stop the clients | It fails their current call with `EINTR`, as documented |
| A mapping is current again once its mount has been restarted | It belongs to the dead process's connection and keeps its pages. One read of them, 11 s after the kill, caused 65 reports. Only kernel reads through a handle that was open at the kill are excused |
| A lock holder always reads its own write | Not once the write was refused for lack of depots. The replaced record, and no other, may reappear if the unlock fails |
| `missing_allocations` needs a destroyed disk | fsck also counts an unreachable depot that was declared lost |

An attempt to show stale reads with a kernel timeout on warm reads found none in 60 pauses of a mount
with 8 readers. That window is known from reasoning only.

## Independent review of changed tests

A reviewer (a model) who had written none of them read each relaxation. One was reverted: the check
again requires that a file exists on every mount once any `open` of it has succeeded. Five were weaker
than before at 3171b72. A second reviewer confirmed that each has been restored:

| Weakened at 3171b72 | What it could hide | Now |
|---|---|---|
| Any unreachable depot excused `missing_allocations` during a fault | An allocation missing from a reachable depot | `fsck` counts the two apart; no excuse |
| A room loss lasted at least 4 s | Faults of shorter outages | From 1.5 s |
| The `SEEK_END` test used write-only descriptors, and the POSIX model called `fstat` first | A stale size after another mount's truncation | `O_RDWR`, and no `fstat` |
| The POSIX model retried on `EPERM` and `ESTALE`, skipped setuid bits, and unlocked before `close` | Regressions; locks leaked by `close` | None of these; one new retry, below |
| The orphan test's byte bound grew with each retry | Overcounted `orphan_bytes` | Bounded by the files not yet reclaimed |

That reviewer also read every other change to an existing test since 3171b72, without the product's
source. Three were weaker, and were corrected:

| Change | What it could hide | Correction |
|---|---|---|
| Each orphan is timed by its ID, instead of requiring none one lease period after the load. This is what P5 says, and it accepts the new orphans that compaction makes for up to four periods | An orphan that one `fsck` omitted got a new deadline, and one that `fsck` counted but did not list got none | Deadlines are kept, and unlisted orphans have one |
| The POSIX model repeated a refused lock for 10 s after any locked descriptor was closed, which was nearly always | A transient false refusal | Only on the file that was closed |
| The test for zero padding in a growing file was replaced by one whose file stays within a page | Padding at a page boundary | Both tests run |

A third reviewer (a model) read the same changes, and those up to 3625331, again. It confirmed the five
restorations and three corrections, and found:

| Change | Verdict |
|---|---|
| a6a2ac7 times orphans by ID | As strict with the correction above: an orphan that exists when the migration ends keeps its old deadline. It does not excuse a killed mount. That mount's uncommitted allocations must be gone after two lease periods in `test_data_loss_regressions.py`; a deleted file that it had open went after 21.6 s, at its eviction, as documented |
| `node_test` expects `kBusy`, not `kConflict`, from a second node on one `data_dir`; `segment_test` expects `kBusy`, not `kTimeout`, from a stalled depot | As strict: each still requires one exact code |
| 8a53b3e cut a create race from 1,000 rounds to 200 | Weaker; restored |
| 7ae98a1 made two tests of a stale size write twice instead of once | Lost the case of a first revocation; both cases run |
| 91ae989 repeats a proposal of the maximum size until it succeeds | The size limit is checked as before. It no longer notices an election during that proposal, which depended on timing; kept |
| b6fb7c6 changed the pacing test's expected windows | They follow a new formula, with the same relative tolerance |
| All others | Renamed interfaces, or added cases |

The later changes, up to 9f71cfb, are as strict as before:

| Change | Verdict |
|---|---|
| e5bba7e moved the tests of moved directories to their own file | Their syntax trees are equal |
| 2c128d1 waits for a job instead of its largest file | Stricter: the same 60 s cover every file, and the count is checked |
| 2f122b4 lets a user send operation 13 | A new query for `exnode status`; every other operation must still be refused |
| b439211 removed two assertions on a capability's expiry | They tested a removed function; the refusal is still checked |
| e13264c removed two races from the set-up of tests | As strict: one waits for SIGSTOP to take effect, and the other requires a superset of the allocations to be reclaimed |

The reviewer also relaxed the check three times: a mapping of a dead mount may be stale, a lock holder
may lose its write if its unlock fails, and a lock call may fail wherever a write may. The first two have
tests of what is still rejected. A later independent review rejected all three.

## The three relaxations, withdrawn

The work in this section and the next was done by a model that had not read the product's source.

| Relaxation | What it hid | Now |
|---|---|---|
| f4153f9 skipped all kernel reads through a dead mount's handles | Bytes of any age; in lock files, bytes that nobody wrote; a false end of file | No excuse after 1.2 s, since the watchdog now drops the pages. The older excuse for a paused mount is bounded too: the read is checked as if it had begun with the fault |
| 7170f9d let a lock call fail wherever a write may | A first lock that fails for another handle's write: at least 30 in one full-tier episode of 6163211 | It may fail only where a read of saved bytes may. The long room loss stays |
| 939b954 let a lock holder read the replaced record if its unlock failed | New bytes, then old ones, before any error | Rejected, and for every handle of every file |

2f122b4, which lets a user send operation 13, is as strict as before for every other operation: each of
them must still be refused. Operation 13 itself now gets 60 more malformed requests, and like the other
user operations it is only required to answer.

## Policies, quotas, ACLs and failed disks

Two passing hours had missed faults that users then found. Each lay outside the workload: only `migrate`
changed policies, every mapped store had an `msync`, and no disk failed under a running depot.

| Subject | Choice |
|---|---|
| Policy routes | One client takes all routes in turn, since concurrent changes would make `migrate --wait` fail legitimately. Three permanent rules move each unpinned, recently written file to the next policy every second |
| Lost writes | A quota discards writes on a healthy cluster several times a second; a lost room does so once in 20 episodes |
| `fsync` on a new handle | It saves every earlier write of its mount process, unless a call failed in between. The kernel's mount ID tells a restarted mount from its predecessor |
| Reads after a loss | They may fail on the handles that were open, if a fault or quota explains the loss. That is the only alternative to returning older bytes |
| Failed disks | Real ext4 on a loop device. The preloaded library was rejected (reasoned): it fails only the calls that it intercepts, which a health probe need not use |
| Full tier | The `ssd` depots are on tmpfs, shrunk to 384 MiB above their use. Filling fixed capacities that last an hour would write 9 GB an episode (estimated) |

Runs on the released commit 6163211, on a shared machine of 32 cores:

| Run | Violations | Fault |
|---|---|---|
| `--faults 'disk errors'`, and `'hung disk'` | 2 health each: not reported in 30 s, not rebuilt in 120 s | Protection falls while health is `ok` |
| `--faults 'read-only disk'` | 1 health: not rebuilt | The same |
| `--duration 60s --faults 'clock jump'` | 206 availability, with 314 calls that gave `EIO` on a healthy cluster | Writes fail after a policy change |
| The same run | 24 P1, 150 P2, 9 local-order, 12 lost-write | Among them, `fsync` on a new handle succeeds after a loss, and new bytes revert without an error |
| The same run | 89 lock | An unlock does not save mapped stores |
| The same run | 1 append, 9 integrity | A failed AIO append truncates saved bytes, or corrupts a record that its own mount had not yet saved. The second was not known |
| `--faults 'full tier'` | 1 space | Deleting 90% of 2,128 files did not make room for a quarter as many |

In the read-only run and an earlier one with disk errors, the check accepted a `status` report after 15
and 6 s, and had not logged it. It matched names by substring then; it now matches whole names and logs
the report. The check did not find that commit's stale ACL, its stale size during `ftruncate`, or the
paths broken by a failed `rmdir`.

Runs of 1 to 10 minutes while those faults were being fixed found:

| Commit | Finding |
|---|---|
| 64d2d55 | After a discarded write past the end, `sendfile` and AIO reads returned the old end of the file without an error. Fixed in 8b98168 |
| a15a662 | `sendfile` served a dead mount's pages. At 4817595 it fails with `ENOTCONN` |
| 4817595 | After a room had returned, `sendfile` on a new handle failed on a lost range, while an idle handle from before the loss was open |

Two reports were errors of the check. An empty data fragment of a short segment has no allocation and is
never rebuilt; with that corrected, 6163211 still fails the run with disk errors, and its other two disk
runs were not repeated. And the preloaded library, not the depot, is presumed to have aborted on a disk
that returned `EIO`: it does so when it cannot read, and no depot has exited since it was left out.

## Review of the changes since 6163211

A model that had written none of these changes read them. Its corrections are in 2fe7330 and its parent.

| Change | Verdict |
|---|---|
| The disk probe syncs every 4 s | Weakened two tests that wait for a failed sync: the probe could fail first and take the depot out of service. Their first failure is now of an allocation or the journal |
| The simulation's I3 check lets a swap keep bytes in their old policy | Needed for compaction, and limited to a range that had that layout. It excused every swap; now only a compaction's |
| The simulation excuses files that a cancelled job stamped | As documented, but it trusted the stamp, and a later job whose root is a file was never checked. `set_policy` must now clear the stamp, and such jobs are checked |
| The fault shim ignores unlinked files, and tests existence with `access` | As strict: no unlinked file survives a power loss |
| A rebuild need not move an empty fragment | As strict: it holds no byte, and the failed depot is chosen among the others |
| A depot on a loop device runs without the shim | As strict: no other fault runs meanwhile, and it restarts with the shim |
| Handles that were open at a loss may fail | Follows from P1, and needs a fault or quota that explains the loss. Wider than P1 in one respect, since corrected: it did not require that a failed read overlaps the lost range |

## Runs of the extended check

One machine has 8 cores. The 22 machines are as described above; each such run had 19 faults in 550 s.

| Commit | Run | Operations | Faults | Violations |
|---|---|--:|--:|---|
| 049326d | Seed 7, stopped after 18 minutes | 1.0 million | 89 | 9, bug 10 |
| 049326d | Seed 1, stopped after 40 minutes | 2.0 million | 164 | 33, bug 10 |
| 3ee8d1d | Seed 7, stopped after 21 minutes | 1.1 million | 95 | None |
| 049326d | 22 machines | 516,000 | 19 | One failed `fsck` |
| 3ee8d1d | 22 machines | 536,000 | 19 | One failed `fsck` |
| d64db44 | 22 machines | 500,000 | 19 | One failed `fsck` |
| d64db44 | Seed 7, 1 hour | 3.7 million | 265 | None |
| d64db44 | Seed 1, 1 hour | 3.6 million | 245 | 1, bug 11 |
| d64db44 | Seeds 41 and 43, `--combined 0.8`, 22 minutes each | 1.3 million each | 90, 87 | None |
| 37f8a79 | Seeds 51 and 52, 20 minutes each | 1.3, 1.2 million | 87, 77 | None |

Simulation seeds 0 to 99,999 passed at d64db44.

**Bug 10: `sendfile` and mappings failed on a new handle after another handle had lost a write**, mostly
on a full tier. Fixed in ec8b601.

The failed `fsck` ran while all metadata nodes were off. The command now gives up after 5 s and names
them, where it used to wait. No promise covers that fault, but it was logged as allowing no error, and
every system call did wait. Calls that were in progress when their own machine lost power have no outcome,
and were not counted as violations: 27, 27 and 34.

| Fault on 22 machines, d64db44 | Longest call on the other mounts, s |
|---|--:|
| A storage host loses power, or is cut off fully or one way | 0.69 |
| A metadata node loses power, or is cut off fully or one way | 1.15 |
| One room cannot send to the other | 0.91 |
| A mount loses power, or is cut off fully or one way | 5.8 (a lock) |
| All servers lose power for 7 s | 10.7 |
| A room is cut off for 14 s, or loses power for 26 s | 14, 21 |
| All metadata nodes lose power for 26 s | 29 |

These runs also showed that pacing slows small jobs on files in use. The median `migrate --wait` took
0.68 s at 049326d, 1.36 s at 3ee8d1d and 0.95 s at d64db44, in one run each. At 3ee8d1d, a link's rate
did not grow beside heavy foreground traffic.

**Bug 11: a mapping returned bytes that nobody wrote, in place of a lost append.** While a room
was down, `fstat` counted an unsaved append of 76 bytes. A mapped read through another handle of that mount
waited 20 s, until `write_timeout` discarded the append. It then succeeded with other bytes in that range,
probably the last page's zero padding, and the next `fstat` gave the older size. P1 requires an error.
Fixed in fff4dbe; see [lost writes](lost-writes.md).

Memory passed its check in both hours. From the first to the last 10 minutes, the median of a metadata node
rose from 58 to 76 and from 54 to 74 MiB, and that of a mount from 400 to 456 and from 363 to 421 MiB.

## Three faults of 6163211 that the check had missed

The workload already changed ACLs, truncated files and failed to remove directories. Each fault needs more:

| Fault | First attempt | What found it |
|---|---|---|
| `stat` during the mount's own `ftruncate` | Such races were rare, and the checker accepted any earlier truncation's size while another truncation was in progress | Bursts at the same wall-clock time on all mounts. A size must come from a mutation that no saved one has changed since |
| A failed `rmdir` breaks paths | Six busy directories of one parent: no report, since a contended parent's entries are not cached | Eight parents, each used for one second in turn |
| A revoked ACL grants access | A new hard link after each change, found by a listing: no report, since listing a known name drops the ACL | The newest link's name is in an extended attribute, and the last reader is tested first, since a refusal refreshes the ACL |

With `--duration 3m --seed 2 --faults kill,pause`, 6163211 then gave 11, 37 and 9 reports of them, beside
those of its other faults. Commit fff4dbe gave none.

Two excuses were narrowed at the same time:

- A loss excuses a failed read only if the read overlaps the lost range, by pages if the kernel serves it.
  That range includes the hole before a write past the end. A lost append's offset is unknown, so the
  sum of all earlier appends bounds it.
- A fault that has ended excuses a handle's errors only if it lost a write, killed the mount or lasted long
  enough to evict it. Calls that write may still fail after any fault that refuses writes.

One was added with the fix of bug 11: `SEEK_END` may fail if the lost range reaches past the saved size.

The four planted bugs, as patches to 74d7282 by another author, ran for 30 s each. Without a patch the
check reported nothing.

| Bug | Violations |
|---|---|
| Skipped sync | 32 P5, 11 availability |
| Unconditional swap | 2 P1, 6 P2, 12 local-order, 2 lock |
| Early release | 41 P1, 219 P2, 41 P5, 88 local-order, 5 lost-write, 305 lock, 3,565 availability |
| Missed revocation | 28 P2, 2 P3, 15 namespace, 5 lock, 2 availability |

## Second reading of changed tests

A model that had written none of these changes read them, without the product's source.

| Change | Verdict |
|---|---|
| ceb570a: `fail_data_syncs` | Stricter than its parent. The first failure must be of an allocation or the journal, and every later sync fails as before. Metadata nodes are unaffected |
| ceb570a: the simulation's I3 and P4 checks | Stricter than its parent. I3 still has one excuse that 6163211 lacked: a compaction may keep a range's old layout, which lowers no protection |
| `fsck` left `test_commands_diagnose_a_lost_majority` | It waits again, as released. A new test requires that it says so and then succeeds; only `migrate` must still name the nodes |
| `MigrationThatLosesRaceToCompactionIsIncomplete` restarts the leader | As strict: the assertions are the same, and a new test forbids that race under one leader |
| `test_old_majority_stays_fenced_until_it_is_emptied` | Only adds assertions |

## Runs of the stricter check

One machine has 8 cores. "1149338+" is that commit with the change of f0a7748.

| Commit | Run | Operations | Faults | Violations |
|---|---|--:|--:|---|
| aac469c | Seed 61, 35 minutes; the earlier workload, under both checkers | 2.2 million | 149 | None |
| aac469c | Seed 1, 30 minutes, on a shared machine at a load average of 170; the earlier check | | | 2, bug 13 |
| 1149338+ | Seed 1, 1 hour | 4.2 million | 259 | 2, bug 12 |
| 1149338+ | Seed 62, 1 hour | 4.1 million | 245 | 2, bug 13 |
| 1149338+ | 22 machines, 18 minutes of load | 862,000 | 20 | 36, an error of the checker; none once it was corrected |
| f0e2ed7 | Seed 1, ended after 20 minutes of an hour | 1.3 million | 71 | 2, bug 14 |
| f0e2ed7 | Seed 63, stopped after 11 minutes to reproduce bug 14 | 730,000 | 50 | None |
| 0af1e68 | Seed 62, stopped after 11 minutes to test the fix of bug 14 | 800,000 | 45 | None |
| 3e0aeca | Seed 1, 15 minutes | 1.0 million | 66 | None |

**Bug 12: reads of saved bytes between two lost writes failed** with `ENOSPC`, on the handles that were
open. The earlier checker excused that. The quota client now reads between two such writes, which gave 8
reports in 50 s, and none after the fix in f204ca3.

**Bug 13, fixed in part: `fstat` on the writing handle fell to the saved size before any error.** f0a7748
fixes the common case. In the hour with seed 62, a mount was evicted, and a later handle's `SEEK_END` then
lowered the kernel's size; 0af1e68 fixes that. The size still falls if the calling process also has a later
or failed handle of the file. The check does not excuse that case, so a long run can fail on it.

**Bug 14: three depots took 58 to 61 s to start after a power loss.** A loop of room losses under load
reproduced it in 6 of 19 restarts, which took 4 to 9 s instead of 1 or 2. The first guesses were the
preloaded library and the new yields. `strace` showed the main thread in timed waits, between one to three
deletions a second: recovery was paced. With 3e0aeca, each of 22 restarts took at most 0.8 s.

The error of the checker: after a power loss of all processes, a mount got its predecessor's mount ID, so
its `fsync` was credited with writes that the predecessor had never synced. A logged `kill` now separates
the two. A second model accepted that change.

The 22 machines had 1 core each, and the three with mounts 2. Five faults were power losses of all
machines, three of them under load. The 58 calls that were in progress when their machine lost power were not
counted as violations. The first such power loss did not complete on one mount's machine, presumably because
its watchdog died with it. That mount then failed to start, as its port was in use, and was absent for 6
minutes of the load. Its recorder ran on the local directory meanwhile, and those logs were left out.

| Longest call on the other mounts, s | Seed 1 | Seed 62 | 22 machines |
|---|--:|--:|--:|
| A depot is killed, or its host loses power | 1.25 | 0.34 | 1.24 |
| A depot is paused, or its host is cut off | 0.38 | 0.32 | 0.79 |
| A metadata node is killed or loses power | 1.23 | 1.25 | 1.03 |
| A metadata node is paused or cut off | 1.18 | 1.32 | 1.62 |
| A mount is paused or cut off (a lock) | 5.6 | 5.8 | 5.4 |

Memory passed its check in both hours, but did not level off in two roles. Outside its buffers, the median of
a metadata node rose from 39 to 58 and from 38 to 60 MiB, and that of a mount from 93 to 117 and from 90 to
114 MiB.

## Narrower excuses after 17f7a9b

| Excuse or weakened test | Now |
|---|---|
| One disk fault excused missing allocations on all depots | `fsck` may count one for each lost disk and degraded segment. Its report names no depots, so that is the tightest bound |
| After `policy unset`, an append may be saved during a room loss | Unchanged. The rules then move a written file to the next policy every second, and one of them is `mirror`, which survives the loss. Each layout that `show` reports must still match a policy |
| f0a7748 replaced an old reader's `fstat` by a path's `stat` | The old assertion demanded bug 13: a size that falls before any error. The test now requires the unsaved size from `fstat` before the reader's error, and the saved size after it |

## Runs during the corrections

All on one shared machine of 32 cores, beside compilers and other tests.

| Commit | Run | Result |
|---|---|---|
| 24fbcf6 | Seed 4127, 20 minutes | Failed: a locked store was lost (M10) |
| a80e84e | Seed 4127, 20 minutes | Failed: one missing allocation in `fsck`, presumably H1 |
| cbc1f5e | Seed 4127, 30 minutes | Passed |
| 9aad782 | Seed 7301, 1 hour, 220 faults | Passed. `fsync` stalled for up to 20 s under a single fault; a failed disk was named within 7.7 s |
| 1086ab0 | Seed 8111, 18 minutes, 60 faults | Passed. After the quota fixes (R48, R64) such stalls were at most 5.2 s. One healing took 177 s of the allowed 180; its cause is unknown |
| f01ae21 | Seed 8222, 40 minutes | Passed; the longest healing took 33 s |
| 5acece8 | Seed 9101, 1 hour, 262 faults | Failed: a torn word ([H2](bugs/H02-torn-words.md)) |
| Near 5acece8 | Seed 8111, 55 minutes | Failed on a legal lookup; see the changed tests below. No healing took over 7.6 s |
| 5f40695 | Seed 9202, 20 minutes | Failed: a size of 2^62 ([H3](bugs/H03-hidden-size-of-deleted-file.md)), and `EINTR` from 7 plain AIO writes at a former end of the file, presumably QC2 |
| fb4aef0 | Seed 9202, 5 minutes | Passed |
| 3a80340 | Seed 9202, 35 minutes | Failed (H4): during a full tier, a reader of a file that its own mount had created got `ENOSPC` after 4.9 s. The error was [the checker's](bugs/H04-reader-on-full-tier.md) |
| 5acece8 | Seed 8111, 55 minutes, 220 faults | No healing took over 7.6 s, so the 177 s remain unexplained. One namespace violation was the checker's: an `open` was paused for 6 s, during which the directory in its path was exchanged and removed, so its `ENOENT` is legal |
| b2de45e | Seed 10301, 45 minutes, 238 faults | Failed on a depot's memory growth, an error of the checker (H6): two of its 19 processes had the same PID, 18 minutes apart, and counted as one. A sample's key now includes the start time |
| c5d55d3 | Seed 10302, 25 minutes | Failed: a mount's memory grew from 485 to 626 MiB, against a limit of 622. Most of that was in its bounded buffers; the rest rose by about 30 MiB. It was not examined further |
| c3c4b59 | Seeds 10411 and 10412, stopped after 14 minutes for a newer build | Passed |
| 30251b0 | Seeds 10421 and 10422, 1 hour each, 281 and 282 faults | Passed |

## Runs of version 4

Both ran at 0e35c06e for an hour, on tmpfs, at a load average of 100 to 260 on 32 cores. Seed 41001 passed with 263 faults. Seed 41002, with the archiver, snapshots and segment swaps,
had 307 faults and failed two checks. It was not repeated, and neither check was changed.

| Violation | Evidence | Guess, not proven |
|---|---|---|
| A `sendfile` of bytes 4,096 to 16,384 gave `EIO` after 2.0 s | It began 10 ms after a truncation to 7,880 bytes, which took 1 s, and other clients then extended the file. Only the archiver was down. No mount logged it | R18, which has that trigger, that error and such stalls |
| A metadata node grew from 182 to 277 MB (H7) | Apart from its write buffers, it had 64, 90, 109, 138, 175 and 206 MiB in six periods, and 54 to 119 with the other seed. Its store ended at 54 MB on disk | The block cache, whose limit is three times the uncompressed stores. The change feed and snapshots make those grow |

The samples lack the block cache's size, so they cannot tell it from a leak. The next step is to record `exnode_meta_block_cache_limit_bytes`, and to take a heap profile.

A separately written checker (a model's) recorded 431,000 calls and 136 faults on the same programs. It found K14 and K16, and 26 error returns, which its author traced to delayed
reports of lost writes and to evictions. It found no other lost or wrong byte.

## Changed tests

| Change | Independent verdict (a model) |
|---|---|
| 0aec018: the excuse for missing allocations, and the `fstat` assertions | At least as strict |
| `AppendDuringAReadDoesNotAppearAsAHole` accepts all three answers without a hole | The old assertion was wrong: it failed 5 of 2,011 loaded runs on a legal answer |
| c80ee25: two watermark tests get 600 s in all, as creating their 40,000 files took over 200 s under load | As strict: the limits of the checks are unchanged |
| The lock cycle test lost its bound of 5 s, and K35's latency test went with the delegations | Weaker on time only; K24's test shows that no conflict is reported |
| The copied depot's test waits for the new warning about the copy to end, and allows no other problem meanwhile | Justified, and as strict |
| A lookup of `directory/file` may give `ENOENT` if that directory is exchanged away and removed during it. The check took two steps of a path for one, and failed a run with seed 8111 in which a mount was paused between them | The old check was wrong: tmpfs gives the same `ENOENT`. Otherwise as strict |
