# YM5: the stores of a closed file can replace a later write (partly fixed)

[The merge of stores](../store-merge.md) has since closed most of the open cases below, and lists what remains.

**Found by.** An independent model-run test of the client. Its other case is [YC1](YC01-write-of-dead-job.md).

**Symptom.** A program maps a file, closes it, stores and exits without `msync`. On a slow tier, those bytes replace what another mount
has saved after the exit.

**Cause.** The pages follow the last FLUSH, and nothing waits for the RELEASE that saves them.

**Fix.** `munmap` and an exit wait for the replies to the file's page writes. Once a descriptor of an `O_RDWR` handle has been closed, the mount
delays the last 8 of those replies until their bytes are saved. It delays none during its own drop of those pages, or for a call other than an unmapping or
`msync`, and another mount's change of the pages ends the delay.

**Still open.** Stores that such a drop or call has taken from the kernel, and that are unsaved at the unmapping. A lapse of the lease drops pages too. Reasoned: one of several
processes that unmap at the same moment can also leave early, and before Linux 6.16 a page's write-back ends before its reply.

**Failed attempts.** A build saved every page before its reply. `msync` of 2,048 separate pages took 12 s. While the mount was cut off from the depots, another
mount's write waited 22 s instead of 0.01 s. A later build that still delayed during `mmap` took 60 s instead of 2 for that call, after 256 MiB of stores.
Linux 7.3 names the caller of a page's WRITE; a kernel that waits for the reply but names no caller has that cost (reasoned).

Making the stores conditional after a lapse lost other bytes ([WC1](WC01-disjoint-stores-lost.md)).

**Rejected by reasoning.** YC1's condition on the whole file: two programs that store to separate ranges on two mounts and exit would lose bytes without any fault.

**A longer record.** A later `write` of a byte's old value was missed after about 4,000 further commits, since the shard stopped its traversal there. The query of a merge may now pass the whole ring of 262,144 changes;
`write_before_many_commits` tests that. Such a query can take 128 times as long as before (not measured). Beyond the ring, only values are compared. Reporting all of those stores as lost was rejected by
reasoning: programs that store to separate ranges of a busy file would then fail after any long partition. [The merge](../store-merge.md) shows why a *store* of the old value has no fix.

**Test.** `tests/regressions/mount/test_closed_mapping.py`, with expected failures for a lapse and for another mount's change.

**Cost.** For such a file, `msync` of 2,048 separate pages took 1.3 s instead of 0.08; 256 MiB of consecutive
stores took as long as before (one run each, 32 shared cores at a load average of 120). An unmapping waits for an outage, and can block its process's other threads.
A cut-off mount cannot drop the delayed pages.
