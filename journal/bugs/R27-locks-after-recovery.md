# R27: names stayed locked after a recovery

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** Listings and all directory moves hung for good, while `status` was `ok`.

**Cause:** Locks are records that only their transaction releases, and one side had lost the transaction.

**Fix:** The repair of R24 aborts all transactions, refuses their late steps and releases every lock. A
transaction that finds its own lock missing requests a repair instead of continuing.

**Test:** `tests/regressions/recovery/test_recovery_transactions.py`.

**Attempts and cost:** A call whose transaction does not finish within 3 s of the freeze fails with `EIO`. See
R24 for the rest.
