# TQ1: a cancelled job leaves bytes outside a tier's quota

**Status:** open.

**Symptom.** A member fills the project's quota on `ssd`, starts a migration to `capacity`, and cancels or pauses it. The bytes stay on `ssd`, and the member can fill the quota again.

**Cause.** A tier's quota sums the usage counters of that tier's policies, and a job changes a file's policy before it moves a byte.

| Option | Why not |
|---|---|
| Count bytes by the tier that stores them | Each swap would update three usage records, which the swap of a whole segment avoids by reading no inode |
| Ignore the owner's pause, limit and cancellation once a job takes a file off a limited tier | `job pause` would then report a pause that does not happen |
| Charge the old tier until the job's task ends | Nothing would release the charge of a cancelled task when a later job moves the file |

**Test.** `test_tier_quota_counts_the_bytes_of_a_cancelled_job` in `tests/integration/test_projects.py` is an expected failure.
