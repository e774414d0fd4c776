# NP3: a commit could follow a report of damage

**Found by:** an independent, model-run review of the code.

**How it shows:** A depot reports an open fragment of an earlier epoch as damaged, before any byte of it is committed. The writer's commit arrives before the leader has closed the
segment. The file then has a damaged fragment without a mark, until the next scrub. A segment swap onto such a copy also erased its marks.

**Cause:** Until the fix of [ND1](ND1-rebuild-seals-old-copy.md), the report itself closed the segment, which fenced the writer. That fix marked only fragments with committed bytes.

**Fix:** The report marks every fragment, and an open segment with a mark takes no commit or swap, as if it were closed. Closing clears the marks of empty fragments.

**Rejected:** Only marking. The commit would succeed with less protection than its policy, and a swap would replace intact fragments by damaged ones.

**Test:** `InheritedSegmentTest.TakesNoCommitAfterADamageReportOfAnEmptyFragment`. The window is one log commit long, so no test of real processes hits it.
