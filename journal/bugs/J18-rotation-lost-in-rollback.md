# J18: a rollback brought back a rotated capability key

**Found by:** an independent, model-run test.

**How it showed:** After shard 0 returned to an older state, the key that had been replaced signed capabilities again until
an operator noticed.

**Cause:** The nodes kept policies and revocations outside their `data_dir`, but nothing about the key.

**Fix:** They also keep the signing key's ID. From format version 5, a shard 0 that has lost it starts a rotation without a
grace period.

**Rejected:** Saving the key itself, which would put the secret into a second file.

**Limit:** The old key is valid for the few seconds that the rotation takes.

**Test:** `tests/regressions/recovery/test_rotation_after_rollback.py`.

## Rules

Policies and revocations only accumulate, so a node can merge its saved ones at any time. Rules replace each other, and a node that returns late must not undo those that an operator has applied since the
rollback. Their version is a log index, which says nothing across two histories, and a clock would be a guess.

From format version 5, each `set_rules` therefore appends an ID to a list of revisions. Each node saves the rules, their text and that list as `rules.NODE_ID`, and offers them after its start and each change.
Shard 0 adopts them only if its own latest revision is an earlier one of that list.

The first version refused a lost `rules clear`, whose empty rule set is not a valid one.

**Cost:** In a cluster with rules, each node logs one command at its start and after each change of them.

**Limit:** Rules that were applied before version 5, or over 1,023 revisions after the restored state, do not return.

**Test:** `tests/regressions/recovery/test_rules_lost_in_rollback.py`.
