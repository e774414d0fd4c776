# R45: a refused depot took its namesake's identity

**Found by.** An independent model-run test of the servers.

**Symptom.** A pause of 4 s made the original `replaced`.

**Cause.** Only a depot that was up kept its name.

**Fix.** At another address, the name is free only once its depot is lost. The refused process reports
its address, and `status` warns of it without changing the original's condition.

**Test.** `tests/regressions/data/test_duplicate_depot_name.py`.

**Cost.** A replacement at a new address waits 1.5 lease periods (reasoned).
