# R73: alerts missed their first event

## Found by

An independent model-run test of commands, jobs and rules, and one of recovery.

## How it showed

Prometheus raised nothing for a mount's first lost write. Depots that started without a metadata majority
exported no series for `ExnodeShardUnreachable`.

## Cause

Counters were created by their first increment, so `increase()` saw no rise. The renewal gauges appear only
after registration.

## Fix

The counters exist from the start. That still misses an event before the first scrape, such as damage found by
a depot's recovery, so the rules also fire on a nonzero counter of a young process
(`exnode_start_time_seconds`). Depots export `exnode_depot_unregistered`.

## Test

`tests/regressions/jobs/test_alert_metrics.py` checks that real daemons export every metric of the rules
before any event. `tests/alerts.yml` runs all 14 rules in Prometheus's engine on synthetic series. No test
joins the two with a running Prometheus server.

## Cost

Two more series for each process.
