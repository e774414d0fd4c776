# K47: staged writes succeed for 2 s after depots fail

## Found by

A model-run review of the project's own documents.

## How it showed

Until the cluster learns of a failure, a short write succeeds under a policy whose coded layout can no longer
be placed.

## Cause

Failure detection takes 2 s.

## Fix

None; it breaks no promise. Such a write is synced as `parity_count + 1` copies on distinct hosts under the
room rule, so it survives as many depots and rooms as the policy. The same state arises if the depots fail
just after the write. A commit onto depots that are known to have failed was a real bug (N1).

## Test

The history check verifies the layout of staged segments.
`PlacementTest.StagedCopiesFitWhereverTheirPolicyDoes` bounds their room limit.

## Cost

None.
