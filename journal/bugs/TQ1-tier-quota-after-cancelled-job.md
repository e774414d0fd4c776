# TQ1: a cancelled job left bytes outside a tier's quota

**Symptom.** A member filled the project's quota on `ssd`, started a migration to `capacity`, and cancelled or paused it. The bytes stayed on `ssd`, and the member could fill the quota again.
No release has tier quotas.

**Cause.** A tier's quota summed the usage counters of that tier's policies, and a job changes a file's policy before it moves a byte.

| Option | Outcome |
|---|---|
| Count bytes by the tier that stores them | Each swap would update three usage records, which the swap of a whole segment avoids by reading no inode |
| Ignore the owner's pause, limit and cancellation once a job takes a file off a limited tier | `job pause` would then report a pause that does not happen |
| Add the displaced bytes that `exnode usage` finds | That scan takes time in proportion to the backlog, and the quota could be evaded until it ends |
| Charge the old tier in the job's task | Nothing would release the charge of a cancelled task when a later job moves the file |
| Keep a charge only for a user's job | A user could take over a file that a rule is moving with a job to a third tier, and cancel that |
| **A record for each file that leaves a limited tier, which any later finished task releases** | Chosen. [The internals](../../docs/internals/projects.md#quotas-on-one-tier) have its rules |

**Limits.** The charge ends for the whole file at once, so a half-moved file counts in full. A file that left before the quota was set has no charge.
An independent model-run test found no evasion in 225 random steps with failovers. It did find that a cancelled file stays charged after it is overwritten in place, until the next `migrate`.
Ending the charge there would need each commit to look up the tier of the extents that it replaces, which was not tried.

**Tests.** `test_tier_quota_counts_bytes_until_they_have_moved` in `tests/integration/test_projects.py`, and `RetainedChargeTest` in `tests/unit/meta_site/project_quotas_test.cpp`.
