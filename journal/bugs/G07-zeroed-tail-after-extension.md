# G7: a write-back zeroed the bytes of an extension

**Found by.** An independent model-run stress test of mapped records, when it was run again after later fixes.

**Symptom.** In 3 of 4 runs, mappings showed zeros in place of a synced extension within the last page.

**Cause.** The kernel zeroes a page beyond its size when it writes it back.
A page that was filled before the size rose lost its new bytes that way. Since the fix for
[R10](R10-read-into-mapping.md) no later drop repaired it, and a commit of the whole page could save the zeros.

**Wrong guess.** That a concurrent reply had set the size. Raising it before a write's reply alone still
failed 2 of 6 runs.

**Fix.** That raise stays, and every raise is followed by a drop from the old size on. A page that loses a
tail in a write-back is never committed whole. All 8 runs then passed.

**Test.** `tests/regressions/mappings/test_delayed_size_raise.py` delays the mount's notification with a preloaded
library, and stores and writes back meanwhile. With the fix reverted, the mapping and the saved file had zeros in
3 of 3 runs each; with it, in none. The port of the stress test, in `test_mapped_array.py`, could not confirm the
fix: it passed 9 of 9 times without it, once the machine's load had fallen from about 200 to 20.

**Cost.** One more drop for each extension of a file with a writable mapping (reasoned).
