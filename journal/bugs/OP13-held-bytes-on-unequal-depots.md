# OP13: bytes held for a stopped archiver gave ENOSPC on an empty file system

**Found by:** an independent, model-run test.

**How it showed:** With depots of 512, 128 and 128 MiB, no write succeeded after all files were deleted.

**Cause:** The limit of the hold summed the tier's free space, most of which a mirror could not use.

**Fix:** The limit also applies to the tier's placeable space ([design](../placeable-space.md)).

**Test:** `tests/regressions/operations/test_held_allocations.py`.
