# NO9: three commands have no timeout in a shard's outage

**Found by:** an independent, model-run test of cba6541.

**How it showed:** With one shard unavailable, `key rotate`, `project create` and `trash enable` printed the cause and were still waiting after 320 s. Five other commands ended after 61 s.

**Cause:** The first two poll shard 0 without a deadline, and the third waits in the mount, in `start_trash`.

**Partly fixed.** `trash enable` now ends after 60 s, which has no test of its own. Each of the others needs a deadline after which it says that its change continues.

**Test:** `tests/regressions/scale/test_command_timeouts.py`, an expected failure.
