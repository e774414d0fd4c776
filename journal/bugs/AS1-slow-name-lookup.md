# AS1: a slow name lookup failed every connection

**Found by.** An independent, model-run test.

**Symptom.** While the first of two name servers was down, each lookup took 5 s. A mount without connections to the depots got `EIO`, and depots turned
`impaired`.

**Cause.** The lookup counted toward the connection's 5 s, its late result was discarded, and Asio ran all lookups of an event loop on one thread.

**Fix.** `rpc/host_resolver.h` keeps each host's last addresses for the process, and runs one lookup for each host at a time, on its own thread. A connection
still asks first, so a changed address applies at once. It uses the previous addresses after 200 ms, or if no name server answers. A depot's probe of its own
address ignores timeouts during the first lookup.

**Test.** `tests/regressions/installation/test_name_server_outage.py`.

**Cost.** A thread for each host whose lookup is in progress, up to 256.
