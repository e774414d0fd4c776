# K43: an ended job left weaker protection with health `ok`

## Found by

A model-run review of the project's own documents.

## How it showed

After a cancelled job to `archive`, files named that policy and kept three copies. `status` and `show` said
`ok`.

## Cause

A warning had been rejected, because any user could then lower the health.

## Fix

`show` calls such a file `underprotected`, and `status` warns, if its bytes survive fewer depots or rooms than
its policy. A job now fails for lack of data only if that is destroyed (K46, R69), and a failed job's other
tasks still run, so only a cancellation leaves intact files so. Moving those bytes anyway would defeat the
cancellation.

## Test

`test_figures_of_a_paused_and_then_cancelled_job` in `tests/integration/test_job_outcomes.py`.

## Cost

A user's cancelled job keeps the health at `warning`, which delays scripts that wait for `ok`. The history
check cancels jobs, so its wait for healing ignores this one warning.

## Remainder

The unmoved bytes of a cancelled job keep their old protection. The manual promises exactly that, and P4 concerns
migrations that nobody has cancelled, so the remainder breaks no promise.
