# Admission of writes by policy and owner

## Problem

200 writers under a policy that could not be placed stalled a 4 KiB write under a healthy one for 17 s.
They held all dirty memory, since the quarter for small files is open to every new file. They also
held the 24 upload threads, which slept between retries.

## Options

Reasoned, except for the one that was built.

| Option | Outcome |
|---|---|
| Equal shares of the active accounts | Dirty memory cannot be taken back, so an account that was alone keeps everything while it is stalled |
| A fixed share for each policy | Leaves most of the memory idle on the usual mount, which has one writer |
| Refuse writes under an unplaceable policy | Does nothing for a slow one, and fails writes that a short outage would only delay |
| A share of what the others leave | Chosen: it needs no reclaiming and no list of users |

With one level of accounts, each further owner under a stalled policy would take most of the remainder.
Two levels leave 1/8 to other policies for any number of owners. The fractions give one account's
streams 294 MiB of the default 512 MiB, down from 384 MiB, which is still above the 216 MiB that one 6+3
file can hold. The effect on throughput was not measured.

A waiting FUSE thread cannot queue for its share, because waiting is the use. Deferred replies would
avoid the threads, but keep each request's buffer and need asynchronous handlers. Instead these waits
have threads of their own, and an account past its share gets `EAGAIN`. That share, 4,032 calls, is about
what used to stop the whole mount.

## Result

4,600 threads of one user each wrote 200 kB under an unplaceable policy, on a local cluster without a
throttle, on 32 shared cores. 4,034 waited and then got `EIO`, and 566 got `EAGAIN`. Meanwhile four
mirrored files of 4 KiB took 8 to 54 ms each, and four of 4 MiB took 37 to 47 ms.
