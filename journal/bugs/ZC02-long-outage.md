# ZC2: a metadata outage of over 5 minutes failed calls and discarded unsaved bytes

**Found by.** An independent model-run test of the core.

**Symptom.** With two of three metadata nodes down for 320 s, `fsync`, `read` and `mkdir` gave `EIO` at 300 s.
Bytes that `write` had accepted were discarded, also those of an idle handle.

**Cause.** A mount used the timeout of 5 minutes that all metadata calls have by default. A commit that timed
out lost its batch.

**Fix.** Until a mount stops, its calls have no default timeout.

**Test.** `tests/regressions/mount/test_long_outage.py`, which advances the mount's clock by an hour.

**Cost.** Calls wait for as long as the outage lasts, unless their process is killed (reasoned).
