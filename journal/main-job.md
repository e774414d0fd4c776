# The main job and how it is measured

## Problem

The site moves 2 PB a week between tiers while jobs keep using the files. A migration rate alone
says nothing about that: any mover is fast if it may starve the jobs, and harmless if it may crawl.
We needed one number that cannot be won by either.

## The number

Logical bytes re-encoded and committed per second, with all content verified, while the jobs' p99
stays within 1.25 times that of the same load with no migration. The idle reference is taken on the
slower of the two tiers, because a file that has reached a slower tier is slower for a good reason.
Files per second, absolute p99 per class and the longest stall are reported beside it, so that a
slow idle system cannot flatter the ratio.

The first floor is 600 MB/s for large files and 10,000 files/s for 16 KiB files, unthrottled. That
is about twice CephFS's copy to an erasure-coded pool (284 to 315 MB/s on this class of machine) and
four times SeaweedFS's whole-volume encoding (1,100 to 2,500 files/s). The site needs 6.6 GB/s.

## Choices in the benchmark

These were reasoned, not compared by measurement.

| Question | Options | Choice |
|---|---|---|
| Load model | Closed loop; open loop | Open loop with Poisson arrivals, latency counted from the scheduled time. A closed loop issues nothing during a stall, so a 1 s stall would be one sample |
| Load generator | Python threads; C++ | C++ (`bench/workload`). The interpreter lock's 5 ms switch interval is above the latencies being compared. Python only orchestrates |
| Expected content | A copy on local disk; a function | A function of (file, offset, block version). It is incompressible, new on each run, and costs no disk bandwidth |
| Checking a read that races with a rewrite | Lock the block; accept a range of versions | Accept any version from the last acknowledged one to the last issued one. A lock would add its wait to the latency |
| Reads | Buffered; `O_DIRECT` | `O_DIRECT`. With Zipf access most buffered reads hit the page cache and would never meet a migrating depot |
| Source data | Warm; cold | The depots' files are evicted from the page cache before each migration |
| Interface | Library; command line and mounts | Only documented commands, so that the benchmark can drive any later or earlier version |
