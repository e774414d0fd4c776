# R69: jobs gave up intact files

## Found by

An independent model-run test of the servers.

## How it showed

Two outages of 3.4 lease periods failed a job with 30 intact files. With one corrupt file in a shared segment,
one outage gave up 10.

## Cause

One timer for the whole queue ran on between outages. Any read error counted as permanent if the segment was
damaged anywhere.

## Fix

The timer is gone (K46). A migrator reports which files failed on damage. The shard gives a range up only on
that evidence, with all remaining depots up, or if operators have retired too many of its depots.

An independent model-run test of that fix found a job that never ended on two corrupt copies and a drained
lost depot, whose error counted as transient. The fix of N2 ended that.

## Test

`tests/regressions/jobs/test_job_source_outages.py`, `test_destroyed_with_drained_depot.py`.

## Cost

A job on damaged data waits until the migrators are upgraded, as older ones report no such evidence.
