# V3: a seed of the metadata simulation did not replay

**Found by:** `SimulationTest.ReplaysSeedsInOneProcess`, which failed in about half of its runs once other changes had
altered the schedule of one seed.

**How it showed:** Two runs of the seed repeated a call at different times.

**Cause:** A leader that steps down destroys its lease table, which answers the commands that wait for revocations.
They were in a hash table, so the order of the answers depended on addresses. Only the replay was affected.

**Fix:** The table of unsettled keys is ordered.

**Test:** The same one, which then passed in 16 of 16 runs.
