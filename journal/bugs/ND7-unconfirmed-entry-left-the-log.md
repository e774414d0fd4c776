# ND7: an unconfirmed entry that had left the log stopped a shard

**Found by:** seed 775 of the simulation of old disks, in a search that followed a review of its excuses for a stall.

**How it showed:** One restored node and a lagging one rightly replaced an unconfirmed entry. The intact node refused their leader for good, and the restored one had lost its vote.

**Cause:** A truncation of the log's prefix makes its entries count as confirmed, since they cannot be compared any more. Nothing kept it from passing the confirmed index.

**Fix:** The log retains unconfirmed entries, like those for a follower that is catching up, for up to 256 files (2 GiB).

**The simulation's excuses.** `needs_operator` accepted any stall once a node lacked its replica, and took the replicas' word that their witnesses failed. It now needs a
restored node without its vote and a fault of another node: a witness whose record is really gone, no witness yet, or a dropped replica. In seeds 0 to 2,399, 2,210 runs
recover, and 190 stall for a lost record or for lack of a witness. None ends with a dropped replica, so the wide excuse had hidden nothing there.

**Test:** `UnconfirmedEntryTest.LogRetainsTheEntry`, and the simulation. It was not reproduced on real processes, where it needs 256 MiB of log without a confirmation.
