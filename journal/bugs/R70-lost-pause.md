# R70: any user resumed an administrator's job

## Found by

An independent model-run test of commands, jobs and rules.

## How it showed

`policy set` on one of the user's files superseded a paused job, which then copied 103 MB.

## Cause

Ending a job kept only an administrator's pause on another user's job.

## Fix

From format version 3, a failed job keeps any pause.

`job list` says that such a job's other files wait for `job resume`.

## Test

`tests/regressions/jobs/test_paused_jobs.py`.

## Cost

Such a job stays `settling` until it is resumed or cancelled.
