# WC3: `ftruncate` committed one page at a time

**Found by.** An independent model-run retest of the fix of [YM5](YM05-store-after-close.md), which caused it.

**Symptom.** After 32 MiB of stores to a sparse file, it took 20 s instead of 0.7.

**Cause.** The kernel writes those pages singly, and only `mmap` was exempt from the delay.

**Fix.** Every known call is exempt, except `munmap`, `mremap` and `msync`. The call took 1.3 s (one run). Another thread now reads the caller's `syscall` file, which
blocks during an `execve` that may wait for this reply (reasoned; no trial hung).

**Test.** None in the repository, since it would be a timed test. The retest's case was run again.

**Cost.** Stores that such a call writes back just before the exit are an open case of YM5.
