# G7: a write-back zeroed the bytes of an extension

**Found by.** An independent model-run stress test of mapped records, when it was run again after later fixes.

**Symptom.** In 3 of 4 runs, mappings showed zeros in place of a synced extension within the last page.

**Cause.** Inferred from the fix, not traced: the kernel zeroes a page beyond its size when it writes it back.
A page that was filled before the size rose lost its new bytes that way. Since the fix for
[R10](R10-read-into-mapping.md) no later drop repaired it, and a commit of the whole page could save the zeros.

**Wrong guess.** That a concurrent reply had set the size. Raising it before a write's reply alone still
failed 2 of 6 runs.

**Fix.** That raise stays, and every raise is followed by a drop from the old size on. A page that loses a
tail in a write-back is never committed whole. All 8 runs then passed.

**Test.** `test_extension_beside_write_back_of_the_last_page` in `tests/regressions/mappings/test_mapped_array.py`.
It is a port of the stress test, and has not been seen to fail: once the machine's load had fallen from about
200 to 20, a build without the fix passed it 9 of 9 times, and the original 4 of 4 times. So the fix is
unconfirmed. Compare both builds under heavy load.

**Cost.** One more drop for each extension of a file with a writable mapping (reasoned).
