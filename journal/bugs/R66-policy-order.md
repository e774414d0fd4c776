# R66: an older job undid a later policy

## Found by

An independent model-run test of commands, jobs and rules.

## How it showed

A user moved a file to `archive` while a slow recursive job to `capacity` had not reached it. The job later
re-coded the file, and both reported success.

## Cause

A visit compared the job only with newer jobs that were still active. A finished job, or `policy set`, left no
trace of its order.

## Fix

From format version 3, an inode stores the last job that had started when its explicit policy was chosen, and
new children inherit that. A job with that ID or a lower one fails as superseded at such an inode, as it
already did if it had reached the inode first.

A shard learns of a job only after `exnode migrate` has returned, so its own copy of the last ID can be too
low. The mount therefore reads the ID from shard 0 before it sets a policy.

## Other options and wrong guesses

Rejected by reasoning: wall-clock times, since clocks may be wrong; and skipping the inode without failing,
since `migrate --wait` would then succeed with a file outside its policy. Delaying the return of `migrate`
until every shard knows the job leaves a gap when the command is interrupted.

## Test

`tests/regressions/jobs/test_job_order.py`, `tests/unit/meta_work/policy_order_test.cpp`.

## Cost

Reasoned: `policy set` and the attribute take one more round trip, and wait while shard 0 is down. An inode
grows by up to 7 bytes. An older mount sends no ID, so only the shard's copy orders its choice.
