# ZC3: a depot that restarted without shard 0 freed nothing

**Found by.** An independent model-run test of the core.

**Symptom.** A deleted file of another shard was still stored six lease periods later.

**Cause.** The depot served before its registration, but renewed leases only after it.

**Fix.** It renews whenever it serves, unless its registration was refused.

**Test.** `tests/regressions/data/test_renewal_without_root_shard.py`.

**Cost.** None.
