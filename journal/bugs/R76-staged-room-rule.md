# R76: a placeable policy refused short writes

## Found by

An independent model-run test of commands, jobs and rules, and one of the data path.

## How it showed

`--coding 2+2 --rooms 3` on two rooms stored whole stripes, and failed 1 KiB with `EIO`.

## Cause

The limit for each room was rounded separately: 2 for the coded layout, but 1 for its three staged copies.

## Fix

The staged limit rises until the copies fit in the worst placement of the coded layout. It never exceeds that
layout's limit, so staged bytes survive at least as many rooms. Default policies are unchanged.

## Other options and wrong guesses

Calling the policy unplaceable would also have delayed migrations that can proceed.

## Test

`tests/regressions/jobs/test_room_policies.py`; the property test
`PlacementTest.StagedCopiesFitWhereverTheirPolicyDoes`.

## Cost

Staged copies of such a policy may survive fewer rooms than before, but never fewer than it reports.
