# ND3: a rename that waits for the witnesses blocks reads of its name

**Found by:** an independent, model-run test.

**How it showed:** While one node and all witnesses of a shard are down, a rename between shards blocks other mounts' `stat`
of the old name and listings of its directory.

**Cause:** Since the fix of J1, the coordinator waits for a confirmation while it holds the lock on the name.

**Fix:** A leader that has started the transaction itself knows whether a hop has left. If none has after 2 s, it aborts the transaction with `kExpiredIntent`. That
outcome was already possible, and for a rename certain, since the target's intent ends after 1 s. The mount then waits for a confirmation before it declares new intents, so it takes no lock again during the outage.
The timeout is at least twice the last successful wait, or slow witnesses would abort every attempt. The abort is an ordinary hop, so it needs no format version.

**Wrong guesses:** Two earlier looks rejected an abort because the mount would repeat the rename at once; its wait solves that. The first build timed each request for a confirmation, and never
aborted, since such a request fails by itself after 1 s.

**Rejected:** Serving reads of a locked name that has not left the shard. The rename of a dead mount could then follow a read of the old name.

**Remaining:** Each new transaction blocks its names for 2 to 3 s, and a mount of cba6541 repeats it at once. If only the *other* shard lacks its witnesses, the hop has left, and
the names stay locked as for any unavailable participant.

**Test:** `tests/regressions/recovery/test_reads_beside_waiting_rename.py`.
