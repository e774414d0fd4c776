# QS4 to QS6: a segment that must stay open was not repaired or drained

**Found by:** an independent, model-run test. Release cba6541 passes all three. Since 2b5d025e, no fragment of an inherited open segment moves before all its depots
have reported, and a rewrite of its files replaces the repair.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| QS4 | After a power loss with one lost depot, a file stayed degraded if its policy could not be placed: for a delayed job, or as staged bytes | A rewrite uses the file's policy | A compaction copies the segment in its own layout |
| QS5 | It stayed degraded after its policy was changed back | That change drops the rewrite's task, and only the first failed repair added one | Each failed repair adds the tasks |
| QS6 | A drain did not move the file while another depot of the segment was in maintenance | Only a lost or damaged fragment led to a rewrite | An open segment that gets no rewrite is compacted |

**Rejected:** Compacting closed segments too when no rewrite is accepted. A compaction may take the space that a rebuild must leave to users.

**What remains:** The emptied segment keeps its fragments until it closes. No test checks that the drain itself ends before the absent depot returns.

**Cost:** One command for each 128 files of such a segment at each failed repair, at most every 30 s once the retries have backed off.

**Tests:** `tests/regressions/recovery/test_repair_beside_delayed_job.py`, and `HealingTest.RewritesAgainAfterPolicyChangeHasDroppedTheTask` for QS5, whose cluster case QS4's fix hides.
