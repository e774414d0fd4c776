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

**Not attempted again.** R18 lists the failed attempts. The likely fix is to lower the kernel's size only while holding the inode's lock, which
an append holds from start to end. Every reply that carries a size would have to change, and synchronous appenders hold that lock while they
wait for each other's revocations.

**Test.** `test_append_beside_remote_truncation_shows_no_zeros` in `tests/regressions/mappings/test_cached_reads.py`, an expected failure.
