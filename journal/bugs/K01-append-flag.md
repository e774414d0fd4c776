# K1: `RWF_APPEND` overwrote a synced record

**Found by.** Documented as a limit; an independent model-run test reproduced it.

**Symptom.** Through AIO, or just after a plain write, it replaced another mount's append.

**Cause.** A WRITE lacks the call's flags. A sequential writer was checked only every 100 ms, and unknown
flags counted as absent.

**Fix.** Every write at a possible size is checked. If its flags cannot be read, or it may be an asynchronous
append, its commit fails when it would replace bytes. That also refused plain AIO writes: see
[G5](G05-plain-aio-writes.md).

**Remaining.** The false error of G5. The condition needs format version 3. [YM2](YM02-append-overwrites.md) closed a
further gap.

**Test.** `tests/regressions/mappings/test_two_mounts.py`, `test_asynchronous_io.py`.

**Cost.** Measured in three alternating runs against 17f7a9b, on tmpfs without throttling, on 32 shared cores
at a load average near 200: a sequential 4 KiB write took 46 to 69 µs instead of 40 to 50.
