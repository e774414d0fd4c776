# J58: 100,000 files overflowed a shard's table of cache leases

**Found by.** Arithmetic, in [the work on many mounts](../many-mounts.md).

**Symptom.** With 2,000 mounts, a shard began to revoke old grants at 32,000 shared files.

**Cause.** The table had 262,144 units, and evicted from three quarters of them. A file has two keys, a key with 2,000 holders took three units, and it is in both generations while its holders renew.

**Fix.** A key takes one unit for up to 3,072 holders, and each session beyond 32 adds 256 units. With 2,000 sessions, evictions start at 574,000 keys, or 143,000 files in both generations.

**Test.** `LeaseTableTest.TwoThousandSessionsShareRecordsAndEntriesOf100000Files`. No cluster has run at that size.

**Cost.** With 2,000 mounts that all cache that many keys, the table takes about 360 MB for each led shard, and up to 950 MB if it is filled by open files (computed).
