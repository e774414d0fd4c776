# Jobs that do not advance

## The backlog

A paused job's backlog counted deleted files: a planner ends such a task only when it reaches it, and
it stops at the first file that needs a copy.

- Erasing tasks when an inode is deleted adds a lookup for each queue to unlink, and misses
  truncations, overwrites and files in several jobs. Not built.
- Reading the tasks in `status` makes its time grow with the backlog. Not built.
- Chosen: the leader audits the tasks in bounded steps. By I3 the result stays an upper bound, so it
  needs no invalidation. It lags by a second or two for each 5,000 files on a shard. Its CPU cost is
  not measured.

## Unreadable files

A job retried an unreadable file forever. Counting attempts cannot tell a lost file from a migrator
that is cut off, so the leader decides from the segment's health.

The first version gave up 30 s after depots were declared lost. A room that returns after a few
minutes would have failed every job that reads from it. Never giving up on silent depots leaves the
job waiting when they are gone for good. The timeout is now 6 lease periods, and destroyed fragments
need none.

A migrator merges the reads of packed files, so one corrupt block made its neighbors unreadable too.
It now repeats a failed merged read for each file.

## Holds before the end of a scan

An owner could migrate the unscanned files of a job that an administrator had paused. Scanning on
during the pause would leave a window, keep the metadata load, and miss files that the owner moves out
first. So the hold covers all the owner's files until discovery ends, at the cost of refusing unrelated
migrations of that user meanwhile.

Rules still moved those files, because they checked only stamps. Skipping the move when it is applied is
not enough: a watermark would select the same cold files in every pass and free nothing. So a pass
treats them as not evictable.

## Figures after a pause or a cancellation

The rate included pauses, so one ETA was 45 s where 11 s was right. Shard 0 now stores the paused time.

After a cancellation, `status` showed an empty backlog and nothing else. A warning would let any user
hold up an upgrade script that waits for `ok`, so the files are a separate figure. The size of the index
of abandoned files would be wrong, as it includes compliant files and those of a later job; the query
examines each file instead.

## Queries during an outage

`show`, `usage` and the lists first exited after 5 s, which broke scripts that had outlasted a restart
of the metadata nodes. They now print the cause and wait; only `status` exits early.
