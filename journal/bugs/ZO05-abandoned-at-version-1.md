# ZO5: `status` missed files that a job had left at format version 1

**Found by:** an independent model-run test of upgrades.

**How it showed:** A job was cancelled under 6163211. After the upgrade `show` called its files `underprotected`,
while `status` said `ok` with an exact count of 0 unfinished files.

**Cause:** `status` reads the index of abandoned files, which exists only from version 2 on.

**Fix:** At version 3, each shard that has seen a job scans its inodes once. It adds those with a stamp of
version 1 and bytes outside their policy.

**Test:** `tests/regressions/jobs/test_status_after_upgrade.py`.

**Cost:** One scan, at about 40,000 inodes a second on each shard. `status` lacks the files that it has not reached.
