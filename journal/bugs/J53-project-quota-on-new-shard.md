# J53: a new shard enforced no project quota for 0.5 s

**Found by:** reading the design.

**Cause:** A shard gets its limits with the next refresh, and without one it needs no grant.

**Fix:** A project reaches a new shard only through `mkdir`. Its transaction now says whether the parent's shard has the project's limit. A shard without it refuses with `kOutdatedPermissions`, and the mount
uses the parent's shard. Waiting for the limit would have made `mkdir` depend on shard 0. A mount of cba6541 repeats the call until the limit arrives.

**Test:** `ShardWithoutTheLimitTakesNoDirectory` in `tests/unit/meta_site/project_quotas_test.cpp`, which withholds the limit from one shard. No cluster test adds a shard.

**Not attempted:** a file that left a tier before that tier's quota was set has no retained charge. It would need a record for every migrating file, also without quotas, or a scan at `quota set`.
