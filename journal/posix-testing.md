# Testing POSIX behavior across mounts

**Problem.** pjdfstest, fsx and fsstress passed, but the first two use one mount and the third
checks no result. The first model test had one user and synced every write.

**Choice.** The model is a local directory, not a re-implementation. Six processes (three users on
two mounts) repeat each seeded call on both and compare results and errno values. Separate processes
give real credentials and `fcntl` owners. Bytes stay unsynced until the next step is on the other
mount. CI runs 3 seeds of 3,000 steps; the bugs below needed other seeds or other means, so each has
its own regression test.

| Bug | Cause | Fix |
|---|---|---|
| A former owner could still change an open file after another mount's `chown` | The kernel checks cached attributes without refreshing them | The mount checks again |
| A setuid bit that another mount set survived a write (found by a directed test) | The same | The mount clears it on every kind of write |
| `SEEK_END` gave the old size after another mount's truncation (3 of 27 seeds) | Invalidating inside GETATTR makes the kernel ignore that reply | No invalidation when the size may have shrunk |
| `ftruncate` of a setuid file undid another mount's `chmod` or ACL, so a forbidden `open` succeeded (1 of 40) | The kernel sends its whole cached mode to clear the bit | A truncation ignores that mode |
| On one mount, `SEEK_END` gave the old size after `ftruncate` (fsx, 6 of 8 runs) | A background task raised the kernel's size from an older record | SETATTR fences older extensions |
| An OFD lock outlived `close` on its own mount (found by reading) | RELEASE is asynchronous | A conflict with a description being released is waited out |
| `rename` of a directory that the other mount had moved gave `ESTALE` | The kernel's one retry overtook the removal of the old dentry | The retry waits in its path walk |

For the last one, 16 threads renaming through two mounts saw 5 failures in about 10,900 renames
before and none in 6,187 after. The first attempt made the thread's *next lookup* wait; that lookup
can be the rename's own second one, under the lock, and the calls stalled for the whole 15 s timeout.

**Left open at first.** After another mount's truncation, a background drop of pages that overlaps the
GETATTR of `SEEK_END` makes the kernel keep the old size. A test of 100 such rounds on an `O_RDWR`
descriptor failed once in two runs under load, so it now covers only write-only ones, and the model
calls `fstat` first. FUSE has no notification that lowers a size, but fewer needless drops would
make it rarer. [Direct handles](kernel-caching.md) later made the mount read the kernel's size back.

**Wrong guesses.** We blamed the forbidden `open` on a late invalidation of ACLs and made
revocations wait for it; the seed still failed. Two mismatches were differences between tmpfs and
ext4 or left unspecified (setgid after removing an ACL; hole granularity). The model avoids them,
and the limits in `docs/posix.md`.

**Deadlock detection.** An interrupted wait stays on the leader for up to 800 ms, so reporting a
cycle at first sight could give a false `EDEADLK`. A cancel message would race with the next
request. Waking the other waiters and counting only those that return needs no new message. (Only
reasoned.)

## Where real programs spend their time

`strace -c -w`, cluster on tmpfs, machine shared at a load average of 140.

| Program | Share of time in system calls |
|---|---|
| `tar -x`, 704 files | `utimensat` 32% (data commit, then a second commit), create 19%, `fchown` 15%, ACL 13%, `fchmod` 10% |
| SQLite, 100 transactions | `fcntl` 41% (9 commits a transaction), `fdatasync` 20%, `pwrite` 12% |

A call that commits took 1.4 to 2.6 ms and one that the mount answers alone 0.27 ms. Acknowledging
attribute changes before they are durable, as the peer does, would break I7.
[Fewer commits](fewer-commits.md) has what was done instead.

## After the move to direct handles

The outside suites found no fault in the new mount. On `a2bd70e` and again on `cb63fcf`, pjdfstest,
`fsstress` and one `fsx` sequence of 1 million operations passed. That sequence takes 31 to 42 minutes
on 8 shared cores; in one trace, 44% of its time was in `lseek` and `fstat`, which check the size after each step.
On `755fb77`, `fsx` also passed 8,000 operations of up to 4 MB in a file of 20 MB, and 15,000 each with
direct AIO, with buffered AIO and a comparison after every step, and with `O_DIRECT` in 512-byte units.

## Stalls of the host

To find tests that a stalled host would fail, we ran 363 regression tests of mappings, mounts and names in a cgroup that was frozen for 1.5 s
about every 10 s, on an overloaded machine. Five failed.

| Test | Cause | Change |
|---|---|---|
| `test_unmapping_waits_for_its_stores` | The lease lapsed between the stores and the unmapping, which is the open part of YM5 | The stores now directly precede it. All four cases still fail with 17f7a9b |
| `test_aio_writes_beside_mapping_complete` | It took over 15 s | The test's timeout detects the deadlock. It no longer detects a mere delay |
| Two in `test_growing_file.py` | The freeze interrupted `io_getevents`, and the test took the empty event for the end of the file | The wait is repeated |
| One in `test_pid_namespace.py` | The machine ran out of process IDs | None |

Of 12 further runs of `test_growing_file.py`, one got a short `sendfile`. That matches K18, a paused mount's old size, but was not traced. By reading,
the even shares in `test_contended_lock_is_shared_evenly_without_refused_commits` would not survive a stall of one mount alone.
