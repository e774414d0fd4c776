# J8: an old copy freed a commit that only an absent depot knew of

**Found by:** an independent, model-run test.

**How it showed:** The only depot that had stored a commit's position was down when the metadata started on an old copy. The
other two copies of the synced file were freed without an alert.

**Cause:** The copy closed the silent reservation after a third of a lease period.

**Fix:** A leader postpones the closing of a reservation from an earlier term while `data_count` of its depots have not been
connected to the node for a renewal interval. A writer's heartbeat, a replacement or drain of the depot, or a rollback mark
ends that.

**Rejected:** Ending the wait when the depot is lost: silence would again free data. Withholding only the releases: the next
restart would forget them.

**Cost:** After a restart of a node, the uncommitted bytes of a dead writer stay for as long as such a depot is absent.

**Test:** `tests/regressions/recovery/test_unrecorded_commit.py::test_old_copy_frees_no_fragment`.
