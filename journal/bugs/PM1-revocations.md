# PM1: revocations were erased, refused or ignored

**Found by:** an independent, model-run test.

**How it showed:** A process that reached only a node with an older map emptied its `revoked_serials`. `client revoke` called
a running archiver or snapshot mount not connected (PM2). A revoked snapshot mount served cached files for 60 s (PM3).

**Cause:** Any first map replaced the list. The command took a session for a connection. A snapshot mount's leases needed no
contact with a node.

**Fix:** A map only adds serials until a majority of the nodes has no newer one. The leader accepts each name that has
connected to its node since that started. A snapshot mount's leases count only while their shard has a leader that answers
it.

**Cost:** A snapshot mount waits during an outage of a shard, as a live one does, also for cached files.

**Test:** `tests/regressions/operations/test_saved_revocations.py` and `test_client_revocation.py`.
