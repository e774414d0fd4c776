# Which call caused a request

**Problem.** 24 call sites read `/proc` about a caller, and took the call that they found for the one behind the request.
An independent model-run check showed two corruptions from that ([PR1](bugs/PR01-overwrite-appended.md),
[PR2](bugs/PR02-read-overwrites-mapping.md)): a thread does not wait for an asynchronous read or overwrite, so `/proc` can show its next call.

**Options.** Only the first and the last were run; the others were judged by reasoning.

| Evidence | Verdict |
|---|---|
| The current call, unchecked (1fbb2f0) | All 4 seeds of the model test fail within 8 steps: three by PR2, one by PR1 |
| Equal file, direction, offset and length | Necessary, but not sufficient. An append has no offset, and an overwrite at a former end of the file looks like one. An asynchronous read and a blocking read of one range are equal too |
| Compare the request's bytes with the caller's buffer | Wrong for a changing buffer (UC1) and for two calls from one buffer; useless for reads |
| `/proc/TID/wchan` or `stack` | Depends on the kernel's symbol names and inlining, and does not say for which request the thread waits |
| Whether the process has an AIO context or a ring | A ring needs neither a mapping nor a descriptor, and such processes would lose `RWF_APPEND` |
| **The match, and the order of the thread's requests** | Chosen |

**Decision.** A blocking call has one request at a time and sleeps interruptibly for it, while its waits for locks and pages are uninterruptible.
So the request is the call's if the thread is in state S in that call, the kernel's queue has been empty since, and the thread has no request with a higher ID.
The channel records each thread's highest ID in an array without a lock. Only `RWF_APPEND` below the largest possible size, reads into a mapping of the mount,
and overwrites through a handle with a closed descriptor need that proof.

**The ABI.** Reading the instruction before the return address is exact, but takes the lock of the caller's memory, which a thread in `mlock` or `munmap` can hold
while it waits for the mount. So a program with low addresses is classified by its auxiliary vector. Only path walks, which read that memory anyway, also check for `int $0x80`.

**Cost.** Three alternating runs of 10,000 calls of 4 KiB, on tmpfs without throttling, on 12 cores of a machine that other builds kept overloaded. The times are about ten times those
of earlier measurements, and the noise hides the few added system calls. A run on an idle machine is still needed.

| µs a call | 1fbb2f0 | Now |
|---|---|---|
| Extending `write` | 542, 425, 402 | 496, 642, 532 |
| `O_APPEND` | 510, 444, 486 | 484, 668, 475 |
| `RWF_APPEND` | 534, 622, 503 | 435, 602, 499 |

**What remains** (reasoned, not reproduced).
- A background request gets its ID when it leaves the kernel's background queue. If that queue fills at the moment of the submission, an equal blocking call can overtake it.
- A thread whose equal call sleeps in a page fault on another FUSE file system is in state S too.
- A linked `io_uring` write that runs on the return path of an `RWF_APPEND` call on the same file, and extends the file from its end, counts as an append.
- A 64-bit program's `int $0x80` is recognized only in path walks.
