# QF2: a restored shard can repeat inode numbers after a burst of creates

**Found by:** an independent model-run retest of the second fix of [R54](R54-inode-number-collisions.md), which caused it.

**How it shows:** A shard created 2,500 files a second for 15 s, and was restored from an earlier copy. All 4,864 files that
were then created before any depot ran had the numbers of lost files. None had at 460 a second, or with the depots running.
No wrong byte was seen.

**Cause:** An election skips 64 IDs for each millisecond since the last one, and an inode now takes 64 IDs.

**State:** Open; no fix was attempted. A clock that is 64 times faster would use up the IDs in about two years. The fix of R54
stays, since that bug gave wrong contents in plain use, and this one needs a restore soon after such a burst.

**Test:** `tests/regressions/recovery/test_inode_ids_after_restore.py`, an expected failure.
