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

**Attempts and cost:** After that step, entries are still compared only by term and index while the logs
overlap, so the manual still says to copy the survivor's directory. A hash chain over the log was not tried. A
restored majority is outside the promise of surviving a minority's faults.
