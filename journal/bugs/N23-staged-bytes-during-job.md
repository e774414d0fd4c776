# N23: staged bytes are not coded during their file's job

## Found by

An independent model-run test of the core.

## How it showed

An append to a file under a long job was still staged after 15 s. Its protection is that of the policy
throughout.

## Cause

One queue at a time may claim ranges of a file, and the job always holds a claim.

## Fix

The leader records the range of each claim. The staged queue plans whatever lies outside other queues' claims, so
only bytes that were written into a claimed range wait, and only for that one order.

## Other options and wrong guesses

Tried: the job claims nothing more while the staged queue waits for the file. The test still failed,
presumably because the job had claimed the whole file in slow orders at its start. The change was undone.

## Test

`tests/regressions/core/test_staged_bytes_during_job.py`.

## Cost

Reasoned: 24 bytes of the leader's memory for each claimed range.
