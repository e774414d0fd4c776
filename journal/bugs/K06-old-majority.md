# K06: an old majority served after a forced recovery

**Found by:** the project's own earlier review, which listed it as a known limit. An independent model-run
test reproduced it.

**How it showed:** After a restart of all daemons it gave a stale read and accepted an append that was lost,
although every depot had seen the recovered shard.

**Cause:** Clients kept recovery ranks only in memory.

**Fix:** Depots store the term with each position, and by K7's rule the old majority elects no leader. A
return to the old disks still works if the recovered node is restored or emptied too.

**Test:** `tests/regressions/recovery/test_outdated_majority.py`.

**Attempts and cost:** At first, a recovery while no depot ran had no witness. By K7's second fix, a change on the
recovered shard now returns only once a depot knows of it, or the other replicas have rejoined.

**Second fix:** An old majority still served if every depot that knew of the recovery was down. It now needs an answer from
each of the shard's fixed witnesses (`journal/witnesses.md`). `test_old_majority_does_not_serve_without_its_witnesses`
was the expected failure.
