# K15: an append of over 256 pages was torn

**Found by.** Documented as a limit; an independent model-run test reproduced it.

**Symptom.** Another mount's append landed inside 363 of 400 gathered records.

**Cause.** The kernel splits the call into requests, and does not mark the last.

**Fix.** The first request takes the whole record from the caller's memory, and the others only compare their
bytes. Holding the batch open instead was rejected by reasoning: after `EFAULT`, a synchronous write would
return unsaved bytes.

**Given up at first:** records over 4 MiB, and asynchronous or untraceable callers. Without the limit the test passed, but one
append of 256 MiB took 25 s on a loaded machine and raised the mount's memory to 802 MiB, so any user could exhaust it.
A higher limit would only move the bug. For the other callers, `fuse_direct_io` gives no request the call's length.
In a trial, an untraceable append of 2 MiB and two appends of 1 MiB sent requests with the same offsets, sizes, flags and lock owner.

**Second fix.** [long-appends.md](../long-appends.md) covers 16 MiB, changing buffers and asynchronous `O_APPEND` calls. Longer records and untraceable callers remain.

**Attempt with a lease on the end ([patch](../patches/K15.patch)).** A prototype held a commit intent of 30 s from the first part of a longer append to the commit of its last. The expected failure passed.
In one run each, another mount then appended one byte during an append of 96 MiB:

| Fault | That byte's wait | Its offset |
|---|--:|---|
| None | 2.8 s | After the record |
| The shard's leader is killed | 1.0 s | Inside it, at 2 MiB |
| The long writer's mount is paused | 30 s | Inside it, at 1 MiB |
| That mount is killed | 30 s | After a partial record |

So a fault still tears the record without an error, and now also stalls other mounts for the lease. It was undone. Not tried: uploading the parts without a commit, and committing all their extents in one command.

**Test.** `tests/regressions/mappings/test_long_appends.py`; `test_two_mounts.py`, with one expected failure.

**Cost.** One read of `/proc` for each append of 256 bytes or more. Measured in three alternating runs against
17f7a9b, on tmpfs without throttling, on 32 shared cores at a load average near 200: 4 KiB took 43 to 60 µs
instead of 31 to 57.
