# R34: a large truncation took several visible steps

**Found by.** An independent model-run test of the client.

**Symptom.** Another mount saw an intermediate size, and its synced append was removed.

**Cause.** Each command unmapped 16 pages, and the client repeated the whole request.

**Fix.** At format version 3, one command unmaps the whole range.

**Not built.** Detaching the pages and freeing them in steps. `mapped_bytes` and the quota need the sum
over the same pages in the first command.

**Test.** `tests/regressions/data/test_large_truncation.py`. The unit test that required over 100 steps
now requires one.

**Cost.** The shard's other commands wait meanwhile: 0.03 s for 100,000 extents and 0.12 s for a million
(measured once each). Extents in many different segments take longer (reasoned).
