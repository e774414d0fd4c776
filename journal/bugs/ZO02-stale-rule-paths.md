# ZO2: a rule pass used a renamed directory's old path

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** A directory was moved below an excluded one. A file that was created there 3 s later went
from three copies to two, and the exclusion then kept it so.

**Cause:** Paths were cached for a whole pass, which can take hours.

**Fix:** A step that would move a file by its path first empties the cache, and evaluates the file again. A stale
path can now only delay a move until the next pass. An expiry after 1 s would have left the bug for that second.

**Test:** `tests/regressions/jobs/test_rule_after_directory_rename.py`.

**Cost:** Each step of 1,024 inodes with such a move reads its directories' names again.
