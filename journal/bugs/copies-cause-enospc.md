# A write failed with ENOSPC while cached copies were being dropped

**Found by.** The first run of the test below, in one of its two cases.

**Symptom.** A write that fits an empty `ssd` tier failed on one that was 56% full of copies.

**Cause.** A mount gave a full tier 5 s. The cluster map must show the full depots, the shard must drop the copies and wait out the readers' grace period, the depots must
renew, and the map must show that too. Together these can take longer.

**Fix.** A mount that finds the cache tier full asks all shards whether they have copies, or have just had some, and then waits longer. A tier that is full of files still fails after 5 s.

**Test.** `test_copies_yield_their_space_to_writes` in `tests/integration/test_copies.py`, and `FullTierWaitsLongerOnlyWhileCachedCopiesTakeItsSpace`.
