# DP2: a killed reader waited for another read's validation

**Found by.** A model's reading of `page_cache.cpp`. It was not reproduced through a mount.

**Symptom.** A read that drops outdated pages can wait for the write-back of a dirty one. Further reads of that file
waited for it, also after their callers were killed.

**Cause.** `start_read_validation`, from the fix of XC6, took no stop token.

**Fix.** It takes the request's token, and the read is cancelled.

**Test.** `PageCacheTest.StopEndsTheWaitForAnotherReadValidation`.
