# CR1: a cached `read` returns zeros (open)

**Found by.** A model-run stress test, written to decide whether [`kernel_read_cache`](../cached-reads.md) could become the default.

**Symptom.** Six processes read a file through cached handles for 40 s, while three others changed it.

| Who appends | Who truncates | Reads with zeros |
|---|---|---|
| The readers' mount and another | That other mount | 20 of 109,425 |
| Another mount | The readers' mount | 0 of 85,660 |
| Two other mounts | The same | 0 of 93,765 |
| The readers' mount | The same | 0 of 80,620 |
| ext4 | ext4 | 1 of 578,897 |

**Cause (reasoned).** It is that of [R18](R18-sendfile-zeros.md). An append takes its offset from the kernel's size, and on its return raises that
size to its own end. If another mount's truncation has lowered the size in between, the kernel takes the padding of the last page for contents.
Direct reads do not use that size.

**The idea.** R18 lists the failed attempts. The likely fix is to lower the kernel's size only while holding the inode's lock, which
an append holds from start to end. Every reply that carries a size would have to change, and synchronous appenders hold that lock while they
wait for each other's revocations.

**Attempt ([patch](../patches/CR1.patch)).** Taking that lock after the truncation would deadlock, since the append's return waits for the pages of the fills that wait for the size. So a prototype takes it at
the truncation's *intent*, while the file is still whole, and keeps it until the kernel has the new size. It holds the lock by delaying its reply to a REMOVEXATTR of its own. In the second version, later intents share that hold.

| On 2 shared cores and tmpfs | Without | First version | Second version |
|---|--:|--:|--:|
| `sendfile`: distinct replies with zeros | 22 in 40 s | 0 in 60 s | 0 in 40 s |
| Its writers' calls in 20 s | 1,820 | 770 | 1,220 |
| Their stalls over 0.8 s | 0 | 15 | 0 |
| Cached `read`: distinct replies with zeros | 1 in 113,000 | 2 in 3,800 | 0 in 2,100 |
| Its writers' calls in 25 s | 3,700 | 440 | 490 |
| Stalls of all its processes in 25 s | 0 | 22 | 27 |

It was not kept. With cached reads, the case of this bug, writers were 7 times and readers 27 times slower, for a reason that was not traced. It also works only for root, and was not tried beside dirty pages or an outage.
It is the first attempt that removed the zeros from `sendfile`, so those stalls are worth tracing.

**Trace of the second version.** On the newer code, 25 s on 2 shared cores gave these counts.

| | Reads | Distinct replies with zeros | Writers' calls | Stalls over 0.8 s |
|---|--:|--:|--:|--:|
| Without, two runs | 137,001; 125,039 | 11; 21 | 3,882; 3,865 | 0 |
| With the patch | 6,500 | 0 | 510 | 24 |

The kernel stacks of three stalls were sampled. In one, the local append held the inode's lock, the prototype's REMOVEXATTR waited for that lock, and a walk waited in `truncate_pagecache` for a page that a fill had locked. In another,
the append itself waited for such a page. By reading, the fill waits for the other mount's intent to end, and that intent for the REMOVEXATTR. Only timeouts end this cycle.
Letting the fill pass the intent would bring back the pages that outlast a truncation (R18), and waiting for the append is the point of the patch. At the old rate, 6,500 reads would show zeros about once, so this run does not show that the patch works.

Even without stalls it could not end all zeros. `filemap_read` copies a page without its lock while `truncate_pagecache` zeroes its tail, as the row of ext4 shows.

**Test.** `test_append_beside_remote_truncation_shows_no_zeros` in `tests/regressions/mappings/test_cached_reads.py`, an expected failure.
