# Large writers got ENOSPC on a small tier with a watermark

**Found by.** A run with three large writers on a tier of 192 MiB. It then failed with each of three file sizes, after about 45 s.

**Cause.** Each file uploads three batches of 16 MiB at once. Together they filled the tier before one was complete, so all failed, freed their bytes and
started again. A complete batch also kept its space while it waited for an earlier one. A watermark evicts only committed bytes, so it made no progress and the wait ended.

**Fix.** For 10 s after it has had to wait for an eviction, a file uploads only its first batch and discards the uploads behind it. Ascending writes to a mirror are split
into batches of about 1 MiB. The same runs then took 12 to 33 s, without an error.

**Rejected by reasoning.** Smaller batches on small tiers would shorten atomic appends, and fail again with more writers. One upload at a time for each mount
does not help across mounts. Halving any batch by offset would reorder random writes, and tear a write.

**Test.** `test_writers_whose_unsaved_bytes_exceed_the_tier_succeed`, and `ShortageTest`.

**J35.** Appends, random writes and coded policies still needed up to 16 MiB for each waiting file, and an independent, model-run test got `ENOSPC` with eight appenders on a tier of
56 MiB. All are now split in the order of their writes. A split is allowed only where no later write overlaps an earlier one, since the batch has only the last value of each byte. So
each part leaves the file in a state that it had after some write. `test_watermark_appends.py` and `WriteBatchTest` show it.

**Cost.** During a shortage, a coded file stages up to a third of its bytes. An append batch has 16 more bytes for each 64 KiB.

**Remains.** One append is atomic, and writes that overlap each other commit together, so either can need up to 16 MiB. `docs/rules.md` says so.
