# R68: writes and jobs succeeded with misplaced fragments

## Found by

An independent model-run test of the servers.

## How it showed

After a depot restarted under another host or tier, `close` and `migrate --wait` succeeded with two fragments
on one host, for up to 30 s. On a misplaced file, `migrate --wait` returned at once.

## Cause

Prefetched and open segments kept the placement of their reservation. A job compared only a segment's policy
ID.

## Fix

Writers drop such segments. The leader closes them and holds back their commits, which also covers older
mounts and uploads in flight. A job keeps a file's task until repair has moved its misplaced fragments, and
says so.

## Test

`tests/regressions/jobs/test_moved_disk_placement.py`;
`ReservationTest.ClosesOnlySegmentsThatNewLabelsMisplace`.

## Cost

Reasoned: each commit checks its segments against the map, and a waiting job reads the extents of its
misplaced files once a second. With no valid placement, writes fail and the job waits. A move that a shard has
not yet learned of, or that follows the end of a file's task, is handled by repair like any later fault.
