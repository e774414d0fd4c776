# R44: `status` was `ok` before a restored depot was checked

**Found by.** An independent model-run test of the servers.

**Symptom.** Stopping two other depots at the first `ok` gave `EIO`.

**Cause.** A depot was up a second before its first renewal, and damage was counted only in the next
repair round.

**Fix.** A restarted depot is unchecked until it has renewed with every shard. Reported damage counts at
once.

**Test.** `tests/regressions/data/test_restored_depot.py`.

**Cost.** `status` waits up to 4 s after a restart of a depot (reasoned).
