# R47: a second outage failed a write at once

**Found by.** An independent model-run test of the client.

**Symptom.** `EIO` after 0.01 s in an outage of 4 s.

**Cause.** Only the mount's own successful write ended the first outage.

**Fix.** It also ends when the map shows the policy placeable again.

**Test.** `tests/regressions/data/test_repeated_outage.py`.

**Cost.** None (reasoned).
