# YC4: an evicted lock holder still wrote on another shard

**Found by.** An independent model-run test of the metadata core.

**Symptom.** A mount was cut off while it held a lock file, and the shard of its data file changed its leader. Another mount got the
lock and saved the data file. The first mount then came back and overwrote it, without an error.

**Cause.** Each shard evicts by its own count of the silence, and a handle checked only the session of its own shard.

**Fix.** Commits and resizes wait while a session with a lock has had no renewal for nine tenths of the eviction timeout. If that
session has ended, the mount lets its leases lapse and closes its other sessions, so that all handles give `ESTALE`.
Ending them by the mount's clock alone would lose unsaved bytes in a long metadata outage, which evicts nobody (reasoned).

**Test.** `tests/regressions/mount/test_eviction_by_one_shard.py`.

**Cost.** A mount that holds a lock on a shard saves nothing on the others once that shard has been down for so long. After the eviction,
its calls wait 1.2 s (reasoned).
