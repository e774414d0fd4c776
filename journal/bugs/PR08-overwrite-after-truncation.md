# PR8: an AIO overwrite gave `EINTR` long after a truncation

**Found by.** A 30-minute history check, twice. Both writes began at 4,096, the size to which another mount had truncated the file about
a second earlier. The file had grown again since.

**Cause.** An open for writing ends the ambiguity of the file's former sizes ([PR4](PR04-overwrite-at-former-end.md)). If the file had been
truncated below this mount's last write, that step instead asks for another check of the kernel's size ([G9](G09-append-after-truncation.md)).
The open ignored that request, so the write at the former size counted as a possible append.

**Wrong guess.** That these were cases of [G5](G05-plain-aio-writes.md). No other mount wrote at that moment.

**Fix.** The open repeats both steps until they succeed. A random sequence of such calls failed 51 of 288 times before, and 0 of 236 after.

**Test.** `test_overwrite_after_truncation_of_own_write_succeeds` in `tests/regressions/mappings/test_async_overwrite_after_extension.py`.
Its first versions passed without the fix: a write that only fills a hole is not refused, and an `fstat` makes the missing check.
