# R42: an isolated migrator took healthy depots out of service

**Found by.** An independent model-run test of the depots.

**Symptom.** 18 of 34 depots went down every 16 s.

**Cause.** Each healthy client contacted only 16 reported depots, and the others took the lack of
requests for proof.

**Fix.** All clients contact the same 16, and only those may declare themselves unreachable.

**Test.** `tests/regressions/data/test_isolated_client.py`.

**Cost.** Of over 16 unreachable depots, the others stay `impaired` until their turn (reasoned).
