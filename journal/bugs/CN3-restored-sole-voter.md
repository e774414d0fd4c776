# CN3: a copy of a sole voter led alone

**Found by:** an independent, model-run test.

**How it showed:** One of three nodes was restored from a copy taken between `meta recover` and the rejoin. It led at once,
answered `ENOENT` for a synced file, and confirmed new ones.

**Cause:** An election needed no witness if every voter had voted, and the voters came from the restored log.

**Fix:** With one or two voters, that holds only if every known node has answered the probe. The list of nodes is also kept
in the `credentials_dir`, for a copy from before the cluster grew. The exemption for a log that never had a leader no longer
covers a founder, and covers a recovery only in the run that performs it. A copy that still has its `recovery_request` does
not repeat the recovery. `meta recover` accepts a sole voter that waits in this way.

**Second fix:** An independent test showed that witnesses which were down during the rejoin still approved the copy (ND4), since an
entry on every member needed none. From a sole voter until a witness has stored a promotion, only witnesses confirm
(`test_sole_voter_without_witness_record.py`). Changes wait if all of them are down in that time.

**Rejected:** Asking the witnesses after every restart of a sole voter. A cluster of one node would then stop for one dead
depot, and could not start on an old copy at all. A mark in the witness records would miss a copy whose witness set was
replaced before the growth.

**Cost:** A shard with one or two voters that restarts while any metadata node is down needs all its witnesses.

**Limit:** A cluster of one node that is restored together with its `credentials_dir`, while no other node runs, cannot tell
that it has grown.

**Test:** `tests/regressions/recovery/test_restored_sole_voter.py`, with a copy after the recovery, one with the request, and
one from before the growth.
