# N14: `stat` misses a name that `readdir` has returned

**Found by.** An independent model-run test of the client.

**Symptom.** A process that had looked for a name got `ENOENT` after a listing had shown it.

**Cause.** A listing waited for no revocation, and so overtook that of the cached absence.

**Fix.** A listing waits for the revocations of the directory's changed entries.

**Test.** `tests/regressions/names/test_listings.py`.

**Cost.** The listing holds the directory's lock, so the invalidation can need its whole timeout of 275
ms. Measured on a loaded machine: 145 ms for each round of the test, which uses a new directory each
time. The directory then gets no timeouts while it stays shared.
