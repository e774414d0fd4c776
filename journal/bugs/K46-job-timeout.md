# K46: a migration failed where it should be delayed

## Found by

A model-run review of the project's own documents.

## How it showed

A job failed after its source depots had been away for 7.5 lease periods.

## Cause

A deliberate timeout, so that a job on lost data would end.

## Fix

A job waits until the depots return, or an operator replaces or drains them. The unit test that required the
timeout now requires 20 lease periods of waiting, and then the same failure after a drain.

## Test

`DataLossTest.JobWaitsForLostDepotsUntilTheyAreDrained`.

## Cost

`migrate --wait` can wait without bound; it names the cause, and the job can be cancelled.
