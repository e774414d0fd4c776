# K05: a restored majority overwrote the survivor

**Found by:** the project's own earlier review, which listed it as a known limit. An independent model-run
test reproduced it.

**How it showed:** After over 256 MiB of log, the node that had kept its disk received a snapshot of the old
history.

**Cause:** A snapshot was installed without a comparison.

**Fix:** The receiver refuses a checkpoint whose lineage has not passed through its own position. With K7's
rule, the restored nodes also elect no leader without the survivor.

**Test:** `tests/regressions/recovery/test_outdated_majority.py`. It must now start the survivor on an empty
directory to let the old copy serve.

**Attempts and cost:** While the logs overlapped, the survivor still appended the other history's entries to its own,
because both had elected the same terms. The first election after a start now jumps to a random term. That alone would
not protect a survivor that was killed, whose store has not flushed its entries, so each log write also records the commit
index. The test's case with 100 entries shows the merge without these changes.

**Second fix:** Two histories still shared a term in about one of 4,096 restores, and always if the copy predated the first
election. The test's case `repeats_term` showed that merge on real processes. Each leader's no-op now has a random nonce,
which is part of the identity of its term's entries (`TermNonceTest`). Unlike a hash chain, that costs nothing for each
entry. A node also writes a changed commit index at its next tick, as the survivor's last write had looked uncommitted
(`IdleNodeStoresItsLastCommitIndex`). The cost is 9 bytes in each append, and at most one more log sync every 50 ms.

**Third fix:** A survivor that is killed within about 150 ms of the only change that the copy lacks has not recorded its
commit. Its disk is the same as if the others had never received the entry, and Raft must then drop it. Preventing that
needs a second sync before each reply, so the loss was made reversible instead. The replica first saves a checkpoint and its
log, the log and `exnode status` name the directory, and `exnode meta recover --saved-replica` returns to it.
`test_restored_majority_does_not_overwrite_last_commit` shows the loss and the recovery. An operator must act within three
days, and before the node saves two more replicas of that shard.

**Fourth fix:** Only entries that a replica had at its own start were protected. A survivor that was cut off instead of killed,
and kept running while the others were restored, dropped its entry without saving it. So did one that had led or appended since its
start. This was found by reading, and `TruncationTest.RunningReplicaIsSavedAfterTheMajorityRestarts` failed on all five seeds.
A restored node must probe the survivor before it can send it anything, so each new probe nonce now protects the log as it is then.
Saving before every truncation was rejected: each failover would write a checkpoint, and evict the two that may matter. A jump of the
term was rejected as the signal, because the survivor's own term may have jumped as far.

**The first test had four races.** It copied the running nodes, paused one with SIGSTOP, ran `mkdir` and killed everything.

| Race | Effect | Seen, at a load average of 70 to 260 |
|---|---|---|
| The two copies were of different times | A node had seen a later sync count of the other, which lost its vote. No leader | 1 of 40 new clusters; 5 of 6 clusters within four attempts |
| A tick recorded the commit before the kill | The survivor refused the leader, and had nothing to save | 4 of 40; most attempts after a recovery, in which the survivor led and so knew of the commit at once |
| `kill(SIGSTOP)` returns before the threads stop | The "paused" node can acknowledge the entry. If the survivor is slow too, it never gets the entry, and the test erases both copies | The paused node had the entry in 7 of 1,892 trials; the survivor never lacked it |
| The log was searched once, 8 s after the start | A later save is missed, and the recovery omits `--saved-replica` | Never |

One earlier run in about 50 had saved no replica and lacked the directory. Its logs are gone, and **57 further runs of that set-up
did not repeat it, so its cause is inferred, not observed.** Each of the last two races gives exactly that result without a fault of the product, and so
does a disk with less than 5% free, where the saved replica is deleted at once. The fourth fix does not explain it: that survivor had
restarted, and could not be elected. `append_entries` and `handle_snapshot` are the only paths that drop entries, and both ask `prepare_truncation`.

The test now blocks the syncs of the other two nodes with the fault shim, copies them, and kills the survivor once its log has the `mkdir`. Nothing
can commit in between. It has no retry, always requires a saved replica, and passed 40 of 40 runs at a load average of 300 to 450.

**J2, repeated with logs kept.** The first test's set-up ran 90 more times, one attempt each, on two busy cores. In 85 the survivor's log had the `mkdir` and the recovery returned
it: 78 times from a saved replica, and 7 times from the survivor itself. The other 5 ended in the first race of the table, before the survivor took part. The present test passed 100 of 100 runs.
The loss did not recur, so its cause is still only inferred.
