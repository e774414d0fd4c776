# NO9: three commands have no timeout in a shard's outage

**Found by:** an independent, model-run test of cba6541.

**How it showed:** With one shard unavailable, `key rotate`, `project create` and `trash enable` printed the cause and were still waiting after 320 s. Five other commands ended after 61 s.

**Cause:** The first two poll shard 0, which answers, and the third waits in the mount, in `start_trash`.

**Fix:** `start_trash` has a timeout of 60 s. The outage watchdog ends `key rotate`, `project create` and `project delete` once a shard has been unavailable for 60 s, and says that the change continues.
A deadline for the whole command would also have ended a long scan or grace period. `migrate`, `job watch` and `prefetch --wait` still wait, as scripts expect.

**Test:** `tests/regressions/scale/test_command_timeouts.py`.
