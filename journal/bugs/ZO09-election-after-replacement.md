# ZO9: a returning node did not vote with a new member

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** One node was down while a second was replaced, and then the third died. The first and the new node ran
on their own disks, but elected no leader, and logged nothing.

**Cause:** A starting node waits until a majority of the voters has raised no objection to its disk. It knew only the
voters of its own, outdated log.

**Fix:** An answer to its probe also carries the sender's configurations. A majority of one from a later log suffices.

**Test:** `tests/regressions/recovery/test_election_after_replacement.py`.
