# A read waited 1 s for dead depots that its file had left

**Found by.** A run that killed all `ssd` depots after a migration to `capacity`. 1fbb2f0 has it too.

**Symptom.** A mount that had read a file before the migration took 1.02 s for its next read.

**Cause.** Its cached layout still named the `ssd` segments. It fetched a layout at once only if some depot answered "not found", and otherwise after the first attempt's timeout.

**Fix.** A read with a cached layout ends its attempt as soon as too few depots can answer. The same reads then took at most 0.02 s.

**Test.** `DoesNotWaitForTheKilledDepotsOfACachedLayout`.

**Cost.** Reasoned: one more layout request for each read at the start of an outage that exceeds its policy.
