# UO4: `meta move` refused an address that another node had left

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** When a renumbering shifted the addresses, the command said that the address belonged to the other node.

**Cause:** It compared the address with the cluster map's too, although the other node's move was recorded.

**Fix:** It compares only current addresses, and the leader commits each move once its address is free in the map. No such order
exists for an exchange, so the command refuses that; it takes two rounds, through an unused address.

**Test:** `tests/regressions/recovery/test_moved_majority.py`.

**Cost:** None.
