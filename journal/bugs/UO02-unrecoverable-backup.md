# UO2: `meta recover` refused a backup that could elect no leader

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** Two nodes were restored from a backup that predated the replacement of the third. They elected no leader, and
`meta recover` said that the shard had not lost its majority.

**Cause:** While a voter is absent, a node votes only for a log that reaches what the depots have seen (K7). The recovery check
counted the voters without that rule.

**Fix:** A node's status includes the witnessed entry. While a voter is absent, the check does not count a peer that would refuse
every running candidate.

**Test:** `test_restored_majority_is_recoverable_without_third_node` in `tests/regressions/recovery/test_outdated_majority.py`.

**Cost:** None.

**Mistake in the test:** It always recovered meta0. Under load, meta1's copy was once two entries ahead, and `meta recover` rightly refused. meta1 now stops first.
