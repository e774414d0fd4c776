# R20: `RWF_APPEND` overwrote records beside AIO writes

**Found by.** An independent model-run history check.

**Symptom.** Up to 61 synced appends were missing.

**Cause.** An asynchronous overwrite cleared the former sizes while an append with one of them was queued, so
its flags were not read.

**Fix.** Only an extending write clears them, and a handle that has used the flag is always checked.

**Test.** `tests/regressions/mappings/test_rwf_append_beside_aio.py`.

**Cost.** See [K1](K01-append-flag.md).
