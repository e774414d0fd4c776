# Where the time of live tiering goes at full size

## The question for separate machines

With 600 depots, how long does a migration from mirror to 6+3 take beside the least time that the hosts' network, disks and processors
allow, with and without jobs? What do the hosts do until 90% of them have finished, and why are the last ones last?

One machine cannot answer. It tops out at 2.4 GB/s against the target of 6.6, its hosts share cores, so none can be slower than another,
and its 20 migrators do not show how 120 coordinate. [Earlier runs](separate-machines.md) had 378 depots without jobs, or ten storage hosts with them, and attributed no time.
Two-core hosts migrated 50 MB/s each, so 120 of them, with five depots each, are the smallest cluster that comes near the target.
