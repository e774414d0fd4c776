# YO1: a new address of a running metadata node failed calls

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** `exnode meta add` with the new address of a node that still led a shard made `fsync` give `EIO`, and
`mkdir`, `rename` and `unlink` give `EINTR`, often after they had taken effect.

**Cause:** A client closes its channel to an address that leaves the cluster map. That cancels the calls in flight, and
the client took this for their callers' own cancellation.

**Fix:** It repeats them, as after any other lost connection. The relay and the depot clients already did so.

**Test:** `test_changed_address_of_running_leader_fails_no_call` in
`tests/regressions/recovery/test_metadata_node_identity.py`.
