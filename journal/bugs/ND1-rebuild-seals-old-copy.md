# ND1: a rebuild on an old copy cuts off a synced file

**Found by:** an independent, model-run test.

**How it showed:** In J8's case, with a migrator and an earlier file in the same open segment, the absent depot is lost after
1.5 lease periods. The rebuild then seals the segment at the old length, and the other copies are cut short without an alert.

**Cause:** `reserve_fragment` seals a segment without asking `may_lack_commit`.

**Not fixed:** No fix was built. Refusing the seal would leave committed bytes without a rebuild after every power loss that a
depot does not survive. The seal must instead keep the tails of the surviving fragments.

**Test:** `tests/regressions/recovery/test_old_copy_beside_migrator.py`. It is an expected failure.
