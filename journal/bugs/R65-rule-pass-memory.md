# R65: a rule pass took gigabytes after any `policy create`

## Found by

An independent model-run test of commands, jobs and rules.

## How it showed

With one created policy and any rules, a leader grew to 3.5 GiB. Under a memory limit each leader died in
turn.

## Cause

`RulePass` kept a vector indexed by policy ID. That was right while IDs were sequential, and became 2^27
elements or more when a created policy's ID became a hash. Every rules test used the default policies.

## Fix

A hash map. No other container is indexed by policy ID.

## Test

`tests/regressions/jobs/test_rules_with_created_policy.py`.

## Cost

One hash lookup in place of an index for each evaluated file; not measured.
