# A snapshot could contain a part of a transaction

**Found by:** a model-run review during the redesign of the cut.

**How it showed:** It was not seen on a cluster. If the cut reached one shard a whole commit before another, a rename could begin on the first and change the second before its cut.

**Cause:** A paused shard accepted the hops of transactions, so that the pending ones could end.

**Fix:** Transactions end during a separate drain, and the pause refuses hops too.

**Test:** `KeepsATransactionFromAfterOneCutOutOfALaterCut` in `tests/unit/meta_namespace/snapshot_test.cpp`, and `Oracle::check_cut_order` in the simulator.
