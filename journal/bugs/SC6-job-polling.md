# SC6: paused and waiting jobs polled every shard

**Found by.** An independent, model-run test.

**Symptom.** 64 paused jobs caused 15,500 requests a second on 24 shards, and 256 waiting ones saturated shard 0.

**Cause.** Each tick of 100 ms asked every shard for every job's counters.

**Fix.** A part of a job is polled again after as long as the job has been unchanged, so the interval doubles. The limit is a minute for a paused job and for a shard
that has done its part. For a waiting job it is 20 ms for each job beyond 16, which bounds the total rate. Any change, and a question about the job, resets it. One long
poll for each shard would cost nothing at all, but needs a new operation beside the old one for the upgrade.

**Test.** `tests/regressions/scale/test_many_jobs.py`.

**Cost.** `job list` can show a paused job's counters up to a minute late. With over 16 jobs, the end of one that has waited is noticed later by up to that limit.

**After a failover,** each job read the whole table and sent it to each of its shards, which is quadratic: 260 tables for 64 jobs on 4 shards. The jobs now share one read, and those that ask during a call to a shard share the
next call. The test requires fewer than 64.

**Remaining.** A start by itself still sends the whole table to each of its shards. Shard 0 and each shard also store it as one record, so sending only the change would need a new format on both.

A second look built nothing. At most 256 jobs are active, and each has an entry of some tens of bytes, so the table is a few KB (estimated). A shard compares it with its copy, and edits only the queues that differ.
The whole table is also what repairs a shard that has missed a message or was rolled back, so changes would need it as a fallback.
