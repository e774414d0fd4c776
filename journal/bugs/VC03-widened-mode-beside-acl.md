# VC3: `EACCES` while an ACL was replaced by a wider mode

**Found by.** An independent, model-run test, in about half of its rounds, also on cba6541.

**Cause.** The mirror image of [WF2](WF02-old-mode-with-new-acl.md). The kernel read the old mode, which denied others, and then found no ACL. The mount substituted the three-entry ACL only after a wider mode.

**Fix.** It does so after any other mode.

**Test.** `tests/regressions/names/test_access_beside_acl_widening.py`.

**Cost.** WF2's and [J11](J11-cached-absent-acl.md)'s costs now follow a widening change too, for 10 s.
