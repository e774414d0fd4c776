# G11: a queued write-back saved zeros over an extension

**Found by.** One failure of `test_extension_beside_write_back_of_the_last_page`, which read zeros. It was first blamed on the
[merge of stores](../store-merge.md). The cause below gives that symptom at 1fbb2f0 too; that it caused that one failure is inferred.

**Cause.** The fix for [G7](G07-zeroed-tail-after-extension.md) assumed that a WRITE ends where its write-back began to zero the page.
The kernel reads its size twice: it zeroes when the write-back starts, and limits the WRITE when it sends it. Another thread's `fsync` or
`msync` holds the WRITE between the two. If the size rose meanwhile, the zeros differed from the page's copy, and were saved as stores.

**Fix.** While a raise of the size is in progress, a WRITE loses its trailing zeros beyond the previous size, of which no program has
been told. The raise ends with a drop, which waits for that WRITE. A concurrent walk no longer counts a raise as finished because it
has read the new size back; that second race was found by reading, and has no test.

**Rejected by reasoning.** Raising the size before each fill: the notification waits for the page that the fill has locked. Padding the
fill with zeros: the mount knows only a lower bound of the kernel's size, so programs could read them.

**Test.** `test_write_back_that_is_sent_after_size_raise_keeps_extension` in `tests/regressions/mappings/test_delayed_size_raise.py`.
It fails at 1fbb2f0, where its control passes.
