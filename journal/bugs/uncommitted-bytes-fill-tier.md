# Large writers got ENOSPC on a small tier with a watermark

**Found by.** A run with three large writers on a tier of 192 MiB. It then failed with each of three file sizes, after about 45 s.

**Cause.** Each file uploads three batches of 16 MiB at once. Together they filled the tier before one was complete, so all failed, freed their bytes and
started again. A complete batch also kept its space while it waited for an earlier one. A watermark evicts only committed bytes, so it made no progress and the wait ended.

**Fix.** For 10 s after it has had to wait for an eviction, a file uploads only its first batch and discards the uploads behind it. Ascending writes to a mirror are split
into batches of about 1 MiB. The same runs then took 12 to 33 s, without an error.

**Rejected by reasoning.** Smaller batches on small tiers would shorten atomic appends, and fail again with more writers. One upload at a time for each mount
does not help across mounts. Halving any batch by offset would reorder random writes, and tear a write.

**Test.** `test_writers_whose_unsaved_bytes_exceed_the_tier_succeed`, and `ShortageTest`.

**Remains.** Appends, random writes and coded policies still need up to 16 MiB for each waiting file. `docs/rules.md` says so.
