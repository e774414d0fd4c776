# N26: `fsck` added up separate outages

## Found by

An independent model-run test of the operator's tools.

## How it showed

Three depots paused in turn during one run, and 4 of 8 intact files were listed as unreadable.

## Cause

One failed listing marked a depot as unreachable for the rest of the run.

## Fix

Before it calls a shard's first segment lost, `fsck` asks those depots again.

## Test

`tests/regressions/core/test_fsck_during_depot_outages.py`.

## Cost

While data is unreadable and depots are silent, each shard waits for their timeout again.
