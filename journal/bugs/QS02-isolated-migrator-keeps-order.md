# QS2: a migrator that reached no depot kept an order from healthy ones

**Found by:** an independent, model-run test. Release cba6541 has it too.

**How it showed:** The only migrator on a file's source hosts was cut off from the depots. A job of that one file had not ended after 90 s and 24 failed claims, beside an idle migrator.

**Cause:** An order opens to other hosts after 500 ms. The failing migrator took each new plan of it at once.

**Fix:** The leader counts each migrator's consecutive failed copies. While a queue's last copy has failed, its new orders wait up to 2 s for an idle migrator with a lower count.

**Rejected:** Excluding a migrator after each failure would idle many healthy ones after one depot's death. Its exclusion could also end before the queue's retry delay.

**Cost:** Up to 2 s for each retry, if the idle migrator may not take the order.

**Tests:** `OrderSimulationTest.OtherHostTakesTheOrderOfIsolatedSourceHosts`, and `tests/regressions/jobs/test_isolated_local_migrator.py`.
