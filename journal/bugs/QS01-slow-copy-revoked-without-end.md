# QS1: a copy from a slow source was revoked without an end

**Found by:** an independent, model-run test. Release cba6541 does not have it; 801ba78d, which revokes a queue's overdue last copies, added it.

**How it showed:** A rule moved a few small files a second, and one 12 MiB file whose copy took 16 s. With two migrators, that file and the eight others of its order had
not moved after 100 s and 41 revocations, and `status` said `ok`. An order with sources on stopped depots did the same to a job, which gave no reason.

**Cause:** The only bound on revocations was that each raised the queue's estimate by 5%. Each fast copy lowered it again, and a rule's queue is always "ending".
The design had assumed that a copy is slow because of its migrator.

**Fix:** A file's pass records its revoked ranges, and an order with one of them is not revoked again. So a pass copies no byte more than twice for this reason.

**Rejected:** One flag for each file would revoke only one of the orders that a slow migrator holds for a large file.

**Cost:** A range that goes to a second slow migrator stays there. The simulated job with one slow migrator still ends within its bound.

**Tests:** `OrderSimulationTest.CopyFromSlowSourceIsRevokedOnce`, and `tests/regressions/jobs/test_revoked_slow_copies.py`. The case with stopped depots passed once, in 24 s, and is not in the suite.
