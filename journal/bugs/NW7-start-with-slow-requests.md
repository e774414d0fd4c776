# NW7: a mount whose requests take 1.5 s never started

**Found by:** an independent, model-run test.

**How it showed:** Behind a proxy that delays each request by 1.5 s, the mount logged "waiting for the cluster" for ever.

**Cause:** An attempt had 5 s for the handshake, a heartbeat and the map, whose first fetch times out after 1 s. The next attempt began with new connections. Depots, with 2 s, migrators and the archiver share that code.

**Fix:** The wait for the first map continues while a node has accepted or used an open connection within 5 s, up to 60 s. The mount's next calls get the connection's duration on top of their timeout.
A longer timeout alone would have delayed SIGTERM beside silent nodes.

**Test:** `tests/regressions/mount/test_slow_start.py`. It takes 22 s and has the mark `scale`. Only the mount's start is tested.

**Remaining:** By reading, requests of over 2 s exceed the margin of an idle heartbeat and the timeout of a depot's calls.
