# J1: a rename succeeded after the other shard had lost its part

**Found by:** an independent, model-run test.

**How it showed:** With one node lagging and one restored, `rename` returned success, the old name was gone and the new one
gave `EIO`.

**Cause:** Only the mount confirmed the other shards, after the transaction had ended, and it asked for whatever they had
applied by then.

**Fix:** A shard answers a hop only once its entry is confirmed, and the coordinator confirms its own entry before it sends
one. The second part covers the reverse loss, which would leave a file with two names and one link.

**Rejected:** Passing the positions to the mount. That turns the success into an error, and still leaves half a rename.

**Cost:** Each hop to another shard waits for the last replica, or for one witness write while a replica is absent.

**Test:** `tests/regressions/recovery/test_cross_shard_rename.py`. It now starts the intact node if either shard waits for
it, because the coordinator's entry is the first that a witness learns of, and it also requires exactly one name.
