# N4: reads failed after a failover to a node with a late clock

## Found by

An independent model-run test of the core.

## How it showed

With 30 s between renewals and the new leader's clock 2 h behind, reads gave `EIO` after 20 s.

## Cause

Depots learn a leader's clock only from a renewal, so its capabilities looked expired.

## Fix

A capability that looks expired starts a renewal round within a second.

## Test

`tests/regressions/core/test_leader_clock_behind.py`.

## Cost

Reasoned: at most one more round a second on a depot while clients present expired capabilities.
