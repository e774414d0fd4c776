# A clock for retention periods

## Problem

Trash periods, the change feed's retention and snapshots' schedules compared wall clocks, so one wrong clock deleted data early ([RT1](bugs/RT1-wrong-clock-in-retention.md)).

## Options

Only the chosen option was built. The others were rejected by reasoning, and have no measurements.

| Option | Result |
|---|---|
| Bound the leader's wall clock, as `CheckedClock` did | Guards only the expiring side, and each failover gains the bound again |
| The median of the nodes' clocks | One metadata node has no majority |
| Stamp entries with the last stored time | They expire early by its age, unless an idle shard commits every second |
| Let the leader give each entry its deadline later | A second write of each entry, whose key changes under a listing |
| **A monotonic reading in each log entry** | Chosen: exact within a term, deterministic, and one record |

The record is written only by a leader's first command and by commands that use the time. Otherwise the archiver's own trimming of the change log would produce changes.

The price is that downtime and up to 10 minutes for each failover do not count, so a period can be longer than stated. At the rise to format version 5, the clock starts from the trash's stored time.
