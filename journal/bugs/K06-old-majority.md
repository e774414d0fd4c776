# K06: an old majority served after a forced recovery

**Found by:** the project's own earlier review, which listed it as a known limit. An independent model-run
test reproduced it.

**How it showed:** After a restart of all daemons it gave a stale read and accepted an append that was lost,
although every depot had seen the recovered shard.

**Cause:** Clients kept recovery ranks only in memory.

**Fix:** Depots store the term with each position, and by K7's rule the old majority elects no leader. A
return to the old disks still works if the recovered node is restored or emptied too.

**Test:** `tests/regressions/recovery/test_outdated_majority.py`.

**Attempts and cost:** Still open: an old majority serves clients none of which has seen the recovery. It then
has exactly the state of a majority whose third node died, which must serve, so no fix exists. An expected
failure shows this.
