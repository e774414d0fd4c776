# R51: depots ran out of descriptors

**Found by.** An independent model-run test of limits.

**Symptom.** With `RLIMIT_NOFILE` at 256, writes gave `EIO` after about 220 files.

**Cause.** The file cache took 256 descriptors.

**Fix.** It takes at most a quarter of the limit.

**Test.** `tests/regressions/data/test_descriptor_limit.py`.

**Cost.** None from a limit of 1,024 on (reasoned).
