# V2: the journal grew into the reserve of a full disk

**Found by:** `test_depots_that_share_a_file_system`, which timed out with an early version of K7's fix.

**How it showed:** Truncations on a full tier freed nothing in 120 s. The journals of five depots had grown by 6 MiB,
and the file system's free space stayed at 0.8 MiB.

**Cause:** A journal file grows to 16 MiB and never shrinks, and it ignored the reserves. Each sync of a position
takes a block, so calls that store no bytes used up the space that compaction needs.

**Fix:** A journal file that cannot grow without taking reserved space is retired early, and the other one is reused.

**Test:** `JournalStopsGrowingAtUserReserve` in `tests/unit/depot/space_reserve_test.cpp`, and the test above in
`tests/integration/test_space.py`.

**Cost:** More frequent checkpoints on a full disk whose journal is still small (reasoned).

**Wrong guess:** that the machine's load had caused the timeout.
