# D5: an extending `ZERO_RANGE` was not atomic

**Found by.** A model's reading of the handler, then a trial with two mounts.

**Symptom.** In 28 of 40 calls, another mount's append survived inside the zeroed range, at an offset
that no order of the two calls explains.

**Cause.** The mount sent a hole punch and then an extension.

**Fix.** From metadata version 3 on, the punch also raises the size.

**Wrong guess.** The first test expected no `pread` to return the zeros with the old length. A read that
overlaps a change may combine the old size with the new bytes, which no promise excludes.

**Test.** `tests/regressions/data/test_zero_range.py`.

**Cost.** None; one command less.
