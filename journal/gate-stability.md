# Expected failures and unstable tests

**Problem.** The gate had failed on tests that pass when repeated, and for several of them no log or cause was kept. Expected failures accepted
any exception, and 48 of 57 were not strict.

## Expected failures

The child process of a regression test now hands an `AssertionError` to pytest as such, and every unconditional mark accepts only that. The rule found one
test at once: K37's had never reached its assertion, because it ran a command in a mount point of another mount namespace.

The 97 new bugs' reproductions were ported once for each bug. On cba6541, at a load average of about 120, the 297 cases that need neither a released program nor
many mounts gave 142 passing controls, 152 expected failures and 3 races that passed (J25, CN1, CN4). They add 80 worker-minutes.

Three tests (K18, K20, K21) had lost their strictness because a child without a CPU for 3 s counted as blocked. The timeout now counts only if the child sleeps.

## Repetitions under load

Each ran on the programs of the first version 5 commit, at load averages of 150 to 200 on 32 cores, with logs kept.

| Test that once failed in the gate | Runs | Failures |
|---|--:|--:|
| `test_tree_twice_the_free_space_is_recoded_on_its_tier` | 7 | 0 |
| `test_deletion_frees_full_tier_whatever_state_files_are_in` | 7 | 0 |
| `test_recovery_rank_without_the_cluster_id_fences_no_replica` | 7 | 0 |
| `test_unlinked_files_remain_while_open_through_a_failover`, on the disk | 7 | 0 |
| `test_migrators_have_a_limit_only_while_jobs_run`, on the disk | 7 | 0 |
| `test_ingest_above_eviction_rate.py` | 6 | 0 |
| The unit tests `meta_fuzz` and `depot` | 25 each | 0 |

So their causes remain unknown. The package test and `test_open_files_do_not_stall_mount` were not repeated.

A run of both cluster suites at load averages of 270 to 450 then failed seven tests:

| Test | Cause |
|---|---|
| `test_unlinked_files_remain_while_open_through_a_failover` | Its limit of 300 s: the 12,000 creates of its set-up took 200 s. At a load average of 100, the whole test took 95 s, and 91 s on cba6541 |
| `test_other_file_stays_coherent`, two cases of `test_older_job_does_not_undo_later_policy` | Their limit of 200 s. They usually take 75 and 113 s, and passed when repeated |
| `test_shard_that_returns_after_acceptance_is_repaired` | Its set-up slept 6 s for a founding that took longer. It now waits for the shards |
| `test_old_cluster_map_loses_no_replica_shard_or_depot` | A bug of the first fix of CN1 |
| The control of `test_waiting_rename_delays_no_read` | CN7, which was not fixed yet, also affects a rename within a shard |

## Two rare failures after a whole passing run

The gate then failed twice in about 2,100 tests.

| Test | Cause | Change |
|---|---|---|
| `test_sendfile_beside_truncations_from_two_mounts` | R18 also showed as `EIO`, and an expected failure accepts only an assertion | The test collects errors and zeros, and asserts on both |
| `test_copies_yield_their_space_to_promotion[copies]` | A bug: [GS1](bugs/GS1-prefetch-overfills-one-depot.md) | The placement of copies |

All expected failures were then read for the same two mistakes.

| Mistake | Tests |
|---|---|
| The bug can also raise an `OSError` | CR1 (`pread`), K13 (a second `fstat`), K50 (`write`), K23 and N9 (`getcwd`). They catch it now |
| The mark was strict, but a delay can make the test pass | K12, K14, K18 with K21, K20, M8, PM4, NM7, NL2, NB4, NB10, J33, NT17. The gate no longer notices if one of these is fixed |

Further runs had 9 to 24 tests on 6 cores, or 24 on 21, where the gate has 24 on 32.

| Test | Cause | Change |
|---|---|---|
| `test_pending_changes_fail_instead_of_being_repeated` | A change of policy is a query and then a command. Only 3 to 9 of its 16 threads were in the command when the partition began, and once none | Log syncs are blocked for 0.3 s first. In 8 runs, all 48 calls were pending |
| `test_open_file_follows_a_truncation_after_a_rename_above_the_mount`, in its teardown | The cluster had the default archiver. About 4 s after its start, that found its files gone, and created its `data_dir` again at the old path. So `mv moved cluster` moved into that directory | The cluster has no archiver. An archiver still creates a `data_dir` that has disappeared |
| Six tests with a fixed amount of work, which take 60 to 113 s on idle cores | They reached the timeout of 200 s that ends a hung test | It is 600 s for them, and for three that took over 140 s |

These were found by reading, and have not failed:

- Four tests pinned busy loops or their callers to the last CPU, or a real-time loop to a random one. Two at once could starve a caller for longer than the open bugs PR3 and PR7 allow. Each pytest worker now has its own CPU.
- The set-ups of J1, J6 and J8 slept 50 to 400 ms for a step, and failed if it was late. They now wait for the step first.
- Nineteen preconditions had timeouts of 5 to 15 s, and now have 30 s.

A wrapper of `wait_until` logged each successful wait that took over half of its timeout. The only one that could have failed a test was the teardown's wait for killed processes, at 15 of 20 s. It has 90 s now.

Two preconditions still depend on the test process being scheduled in time: `test_interrupted_restore_can_be_repeated` must signal a restore of 300 round trips, and
`test_shard_appears_after_founder_removal` must pause a founder before its next step. Neither has failed.

## Tests that are weaker than they were

An independent, model-run review judged these by reading. None has its strength back yet.

| Test | What it misses |
|---|---|
| `test_bandwidth_limit_holds_reads` | Stalls in under half of its windows |
| `test_unmapping_waits_for_its_stores` | Stores that were dirty before the partition, which is the open part of YM5 |
| The tests marked `in_memory` | Effects of a real disk's latency |
| The watermark tests | A full backlog with real processes; a unit test covers it |
| The operation limit in `test_load.py` | A limit on changes across mounts or a failover |
| `pace_controller_test.cpp` | The former controller's bounds. A burst may now take 8 s to bring the rate to 25%, not 1 s to 10%, and recovery 45 s, not 5. A rare delay has only a bound on the rate, not on 1.25x. Results are means of eight seeds. Three bounds were loosened in the commits that changed the controller |
| `locality_test.cpp` | The cap of 16 MiB on mixed orders |
| The strict test of `sendfile` beside truncations | Any run of the gate: it is in `make scale-test`, as a busy machine can still cause R18's `EIO` |
| The history check | Stale kernel reads on the old handles of a mount after `umount --force` (NW6) |
| `file_locks_test.cpp` | Deadlock detection with waits whose age restarts; a cluster test covers it |
| `test_cross_shard_rename.py` | It may start the intact node before two nodes have had to decide |

`test_mostly_dead_packs_are_compacted` has a case with running migrators again. That case allows 28% of the bytes to stay in place of 25%, since a copy that is
made during the deletion may stay half dead.

## The whole run at 6fedf96f

It took 29 minutes with 24 regression workers, and failed twice.

| Failure | Cause | Fix |
|---|---|---|
| `FuseChannelTest` under ASan | The test sent a listing's header without its body, whose flags the mount now reads | It sends the body |
| `test_paused_mount_denies_access_after_chmod` | A bug of the product, [NP1](bugs/NP01-old-mode-beside-a-late-revocation.md) | The mount repeats the check |

## A pause directly after a call

`test_paused_mount_gives_no_false_end_of_file[True]` failed once in the gate. A reply wakes its caller, which can preempt the replying thread. The test's SIGSTOP
then found that thread still inside the READ handler, so the watchdog left the size alone, as K18 says. The watchdog cannot tell whether such a thread has replied.

| Steps before SIGSTOP, with 12 clusters on 2 cores | Sizes that were not hidden, of 150 |
|---|--:|
| A local write, `open`, `sendfile` | 18 |
| A remote write, `open`, `sendfile` | 17 |
| A remote write, `open` | 0 |
| A remote write, `open`, `sendfile`, and a wait until all threads of the mount sleep | 0 |

The test now has the last set-up. Its assertions are the same.

## Repetitions of the short tests

**Problem.** About every second whole run still failed one test, each time another. Whole runs give each test too few samples, so the short ones were repeated
with 25 workers on 10 cores, which they saturated. Some rounds pinned each worker to one or two cores. The programs were those of cf461f4a, and later of newer commits.

| Tests | Rounds | Runs | Failures |
|---|--:|--:|--:|
| Regression tests under 10 s | 7 | About 5,300 | 2 |
| Regression tests of 10 to 25 s | 3 | About 900 | 1 |
| Regression tests of 25 to 70 s, and those of upgrades | 1 | 165 | 0 |
| Integration tests under 12 s, and some longer ones | 5 | 4,010 | 0 |
| Unit-test programs, 5 to 12 at once on 4 shared cores | 16 to 281 each | 1,616 | 9 |
| Cluster tests that were added or changed meanwhile, and older ones of quotas and permissions | Mostly 10 to 20, and 3 to 5 | 2,280 | 0 |

The longer tests, the simulations, the package test and the sanitizer builds were not repeated.

| Test | Cause | Change |
|---|---|---|
| `test_fsck_names_unreadable_file[snapshot]` | The replaced inode was deleted between the scan and the query of its name | It waits for that deletion |
| `test_old_copy_frees_no_synced_bytes[full_disks]` | A mount that is paused for a third of the lease period, here 1.7 s, loses its reservation and uploads again, to full disks | A lease period of 15 s. It also waits for each upload, in place of 60 ms |
| `PackingTest.ConcurrentShortUploads…` | The depots resumed after 100 ms, before the uploads had begun | The writes start together, and the pause is 1 s |
| `FileTest.RandomReadSplit…` | Slow replies look like seeks, and started a read-around | Its reads are 256 KiB, which start none |
| `BackgroundThreadTest.KeepsAMinimumShare…` | The foreground thread had only 73 ms of CPU time in the test's 2 s | It continues until the share is reached, for up to 2 s of CPU time |
| `NodeTest.AddsShardWhoseFounderLostItsDisk`, four times | Without witnesses, a restarted and an emptied node cannot elect a leader. So node 3 must return before node 2 steps down, after 0.8 to 1.5 s | The nodes start concurrently, from tmpfs. `LeaderChangeTest` waits for all followers before it stops a node |

The wrong guesses:

- For the full disks, the 60 ms were blamed first, and the fix passed 12 runs. But cba6541 then failed in the set-up instead of the assertion, with either version of the test.
  Inserted delays showed that 0.5 s more was fatal. With the longer lease period, cba6541 fails the assertion in 3 of 3 runs.
- The packing test was run with eight processes on one core. It failed 1 of 120 runs unchanged, 2 of about 650 with latches alone, and none of 323 with the longer pause.
- Pinning the workers to single cores found nothing.
- Each numeric comparison in an assertion or precondition was logged with its operands, and so was each wait that took over 30% of its timeout. No margin was both small and variable.

Two causes were found by reading:

| Cause | Evidence | Change |
|---|---|---|
| A test that creates a mount namespace copies the mounts of all running tests, and keeps them alive after their unmount | With such a copy made before each `umount`, 7 of 27 cases failed, in `test_lost_mount_point.py`, `test_mount_helper.py`, `test_stopping_mount.py` and `test_syncfs.py` | Each regression worker has its own mount namespace |
| `kill` returns before the threads of a process stop, so a paused daemon can still answer | None has failed | Fifteen pauses of depots and metadata nodes wait for the stop. `pause_processes` does not, since the fault tests overlap pauses and kills |

These failed only on heavily oversubscribed cores, and can still fail there:

| Test | What it needs |
|---|---|
| `NodeTest.AddsShardWhoseFounderLostItsDisk` | One start of a node within 0.8 s. It passed 24 runs after the change; starting node 3 first, alone, failed 2 of 73. A start order that cannot fail would complete the shard before its founder returns |
| `LostWriteTest`, whose `write_timeout` is 1 ms | No stall of the fake depots for about 2 s |
| `ChannelTest.WaitsForAHandshakeThatIsQueuedAtABusyServer` | Probably 100 handshakes within its liveness timeout of 2 s; not traced |
| About 40 tests that read `voter_of`, such as `test_access_time_is_saved_on_available_shard` | Each node's answer to `exnode cluster status` within 700 ms. A late node is listed without shards |

The gate ran its unit tests beside `clang-tidy` and five builds, which oversubscribed the cores in just that way. They now start after the last compiler.

## Review of the tests that changed after cf461f4a

An independent, model-run review read them. Three timeouts that fixes had raised are 10 s now (ND3, NL3, and PM4, which had 4 s as an expected failure), and J35's test has its ascending writes back.
Two set-ups now wait for the limit and for the rollback's report. Those cases then passed 8 runs each, at a load average of 140. These stay weaker:

| Test | What it misses |
|---|---|
| `test_limited_long_write.py` | A create in the same directory, and writes of 1 MiB |
| The two tests of hidden sizes in `test_two_mounts.py` | A file that the paused mount itself has written and closed |
| Users of `kill_voters_of_shard_0` | A simultaneous failover of shard 1 |
| `FileTest.RandomReadSplit…` | Reads of 128 KiB |
| `QuotasTest`, and the model of a changing tree | `kBusy` or an overcount for under 10 simulated seconds |
| `NodeTest` | A disk's latency |
| `BackgroundThreadTest.KeepsAMinimumShare…` | A share that is reached late on a busy core |

## A transfer of leadership during a cancelled repair

The whole gate passed at 6c5306c8. At 5732cf5b, only `test_healthy_shard_changes_names_after_repairing_node_is_killed` failed: a `link` took over 4 s.
By the logs, one node led two shards, and balancing moved the healthy one 1.6 s after the kill. The new leader then waited its own 2 s for shard 0, and cancelled the repair after 3.8 s.

| Set-up | Failures |
|---|--:|
| Stop and start the leader until the node without other shards leads | 24 of 24: it never led |
| Kill it instead | 2 of 24, in the set-up |
| Let the other node miss an entry, so that it cannot win the election | 0 of 72 |

The limit of 4 s is the same, but the test no longer includes such a transfer, which still delays these calls by a further 2 s. Nobody else has reviewed the change.
The other test of that file could meet a transfer too, and has not failed.
