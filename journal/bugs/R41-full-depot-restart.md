# R41: full depots did not start after SIGKILL

**Found by.** An independent model-run test of the depots.

**Symptom.** Each start ended with "No space left on device".

**Cause.** The replay created released allocations again, and lacked the space.

**Fix.** The depot starts with those records in memory, refuses appends, and renews its leases. The shard
releases the allocations again, and the disk probe finishes the replay.

**Test.** `tests/regressions/data/test_full_depot_restart.py`.

**Cost.** The journal's bytes are in memory during a start, typically up to 32 MiB (reasoned).
