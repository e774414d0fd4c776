# SC2: a queue of TLS handshakes gave `EIO`

**Found by.** A run with 2,000 mounts, and an independent, model-run test with 200.

**Symptom.** When all mounts first read one file, up to 133 of 200 got `EIO` after 25 s, although no depot was down.

**Cause.** The client's 5 s for a handshake included the server's queue. It then reconnected at the queue's end, and counted the failure toward
its 20 s for an outage. The server admitted 100 handshakes a second beyond its limit of 32, so on a slow depot all of them timed out.

**Fix.**

- A connection has phases. The TCP connect keeps its 5 s. The handshake gets 60 s, during which TCP keepalive and `TCP_USER_TIMEOUT` still detect a dead
  host or path in 5 s.
- The server accepts at once into a queue of its own, and runs the first steps of 8 handshakes at a time. A slot is free once that step has run, so silent
  peers need no exemption. A peer that has sent its ClientHello gets 60 s.
- A depot's probe of its own address ignores a timeout while that queue is long, so that load does not make it `impaired`.

A "queued" byte from the server each second was rejected. Released clients would take it for a TLS error, and on a depot with 1% of a core, 200 such
writes a second would take about 40% of its time (estimated).

**Test.** `tests/regressions/scale/test_connection_storm.py`; `ChannelTest.WaitsForAHandshakeThatIsQueuedAtABusyServer`.

**Cost.** A new connection to a paused process fails after 60 s instead of 5. Calls have their own timeouts, or follow the cluster map, which shows a paused
depot as down after 2 s.

**After a restart.** A reader of the code suspected that the `EIO` would return for a mount whose last connection had failed, since only a reply cleared that state. It did: after a restart of three depots with
0.7% of a core each, 97 of 200 reads failed at 21 s. Now the first new TCP connection after a failure counts as progress once it is 500 ms old, and all 200 succeeded within 40 s. Such a connection is not reported as
unreachable either. A peer that accepts and never answers therefore gives `EIO` after about 85 s instead of 25 (computed). The first two attempts to reproduce it passed: the mounts had reconnected before the depots were slowed, and then the queue
took only 19 s.

**Remaining.** A pending handshake still counts as a silent depot for hedging, so a mount may connect to all three copies. A starting daemon reconnects after
each attempt of 2 or 5 s; it retries for ever, but needs a metadata node's queue to be shorter than that. A mount whose requests take 1.5 s does not start.
