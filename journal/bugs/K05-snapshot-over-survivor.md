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

**The test's precondition.** In 20 runs on a loaded machine, 16 reached a saved replica at once. Three never did in nine attempts on the same cluster,
for an unknown reason; moving the leader did not help. Each attempt now has a new cluster. **The twentieth run saved no replica, and lacked the
new directory after the recovery.** That was not traced, and may be a loss that the saved replica does not cover.
