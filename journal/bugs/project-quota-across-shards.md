# A project exceeded its quota on several shards

**Symptom.** Members who wrote to five shards created up to 690 inodes under a quota of 640. Large concurrent writes could take the whole remainder once on each shard.

**Cause.** Each shard checked only its allowance, which is the quota less the other shards' usage at the last refresh.

**Fix.** A shard also needs a grant, and shard 0 never grants more than the quota. [Project spaces](../project-spaces.md#quotas-across-shards) compares the options.

**Tests.** `tests/unit/meta_site/project_quotas_test.cpp`, and `test_quotas_are_exact_across_shards_and_failover` in `tests/integration/test_projects.py`.
