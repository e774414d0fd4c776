# S5: a mount without depots held another mount's write for 26 s

**Found by.** An independent model-run retest of the fix for [G2](G02-fill-holds-revocation.md).

**Symptom.** A synchronous write waits if the cut-off mount has that page dirty, and has forgotten its copy.

**Cause.** The drop writes the page back, which must read its base from depots. Since the fix for
[R16](R16-slow-page-drop.md), the revocation waits for that.

**Fix.** The base comes from the local temporary file of [G4](G04-forgotten-copy.md), which also has the cost.

**Still open.** The wait remains for a page that this file does not hold, as G4 does. Ending the read early would
lose the page's stores. Dropping pages before their copies ended the wait, but lost other bytes silently; see G4.

**Test.** `test_dirty_page_without_depots_does_not_hold_other_mounts` in
`tests/regressions/mappings/test_blocked_drops.py`. The write took 26.8 s without the fix. The case without a temporary
file is an expected failure.
