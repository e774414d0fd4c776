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

Two histories still share a term in about one of 4,096 restores, and a history whose only difference is the survivor's
last log write looks uncommitted (both reasoned). A hash chain over the log was not tried. A restored majority is outside
the promise of surviving a minority's faults.

**Wrong guess:** that the merged history would show as the other one's attributes. Their commands name a session that
the survivor lacks, so they had no effect, and the first test passed without a fix.
