# N5: each new leader restarted a dead depot's repair delay

## Found by

An independent model-run test of the core, and one of the operator's tools.

## How it showed

With a change of shard 0's leader every lease period, a dead depot was never rebuilt.

## Cause

The outage's start was only in the leader's memory.

## Fix

From format version 3, the map stores the outage's duration 12 times in each repair delay. A duration needs no
agreement of clocks.

An independent model-run test of that fix used terms shorter than a twelfth of the delay, which stored nothing.
A new leader now stores the duration after 1 s, and then at growing intervals.

## Test

`tests/regressions/core/test_repair_delay_reset.py`.

## Cost

Up to 12 more map versions for each depot's outage. A change of leader still loses up to a twelfth of the
delay, and the count of earlier short outages.
