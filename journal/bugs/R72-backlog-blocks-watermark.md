# R72: a rule's backlog disabled the watermarks

## Found by

An independent model-run test of commands, jobs and rules.

## How it showed

While a rule moved 40,000 files slowly, `ssd` stayed at 71% with `high` at 50%.

## Cause

A pass waited for a full backlog, and watermarks were checked only between passes.

## Fix

They are checked on every tick. While a tier is being emptied, rules' moves are deferred at half the backlog's
limit, and only the backlog of an eviction holds up the pass.

An independent model-run test of that fix showed that one watermark's backlog still disabled another. While
several tiers are being emptied, no backlog holds up the pass.

## Test

`tests/regressions/jobs/test_watermarks.py`, `test_watermark_siblings.py`. Their 40,000 files stopped filling the backlog when its limit
rose to 262,144, so `tests/unit/meta_work/watermark_backlog_test.cpp` now covers the full backlog.

## Cost

Reasoned: during an eviction, rules queue at most 8,192 files for each policy, shard and pass.
