# R21: a snapshot spread one corrupt block to every replica

**Found by:** an independent model-run test of the metadata service.

**How it showed:** One inverted bit in a cold table file of the leader replaced each follower's intact store,
and then stopped each leader in turn.

**Cause:** A checkpoint hard-links table files unread, and the transfer's CRC covers whatever was read.
Nothing scrubbed the stores.

**Fix:** Sender and receiver verify every block. The sender exits on corruption, so that an intact node leads.
A scrub verifies all table files after each start and daily, and `status` names the node.

**Test:** `tests/regressions/recovery/test_snapshot_corruption.py`.

**Attempts and cost:** A scrub that exits was rejected by reasoning: two nodes with different corrupt cold
blocks would lose a majority that can still serve. A sole survivor with a corrupt block now exits whenever it
must send a snapshot. Each snapshot is read twice more, and the scrub takes up to 5% of one thread (reasoned).
