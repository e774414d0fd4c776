# R75: stopped depots made an empty tier look full

## Found by

An independent model-run test of commands, jobs and rules.

## How it showed

Stopping the `ssd` depots for 40 s evicted 30 of 100 files from a tier that was 4% full.

## Cause

The fill counted the used bytes of depots that are down, but not their free bytes.

## Fix

It counts both.

## Other options and wrong guesses

Counting only the depots that are up was rejected by reasoning: the histograms cover all files, so the target
would be too low and too much would move.

## Test

`tests/regressions/jobs/test_watermarks.py`.

## Cost

While depots are down, the others can fill further before a watermark acts.
