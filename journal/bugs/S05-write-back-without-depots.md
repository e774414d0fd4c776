# S5: a mount without depots holds another mount's write for 26 s (open)

**Found by.** An independent model-run retest of the fix for [G2](G02-fill-holds-revocation.md).

**Symptom.** A synchronous write waits if the cut-off mount has that page dirty, and has forgotten its copy.

**Cause.** The drop writes the page back, which must read its base from depots. Since the fix for
[R16](R16-slow-page-drop.md), the revocation waits for that.

**Attempt.** None. Ending the read early would lose the page's stores.

**Test.** An expected failure in `tests/regressions/mappings/test_blocked_drops.py`.
