# QM1: after a local `chmod`, a user's calls in that directory waited for its ancestors' shards

**Found by.** An independent, model-run test of the second fix of [NP1](NP01-old-mode-beside-a-late-revocation.md), which caused it.

**Cause.** The reply to the `chmod` counts as a resize that the kernel may not have applied yet. The new step before a GETATTR's reply took that for an uncertain mode, and walked to the directory.

**Fix.** That step compares only the mode and owners.

**What remains.** It still walks after another mount's change, or a change of the mode through an ACL. Without the walk, the kernel could decide by the old mode.

**Test.** `tests/regressions/names/test_search_beside_ancestor_outage.py`.
