# R74: a promotion rule filled a tier past `high`

## Found by

An independent model-run test of commands, jobs and rules.

## How it showed

With four shards and `high` at 25%, `ssd` reached 47%, and most files were evicted again.

## Cause

Each shard counted only its own backlog for one policy, and took all the space.

## Fix

A shard sums the queues of all policies and jobs on the tier, and assumes that every other shard queues as
much.

## Other options and wrong guesses

The first fix stopped there. An independent model-run test of it showed that a file above one shard's share
was then never promoted, even to an empty tier. Shards now exchange their queued bytes, and announce such a
file one pass before they move it. Announcements that block each other are withdrawn at random.

## Test

`tests/regressions/jobs/test_watermarks.py`.

## Cost

Promotion takes more passes, and each of them first asks every shard for its status.
