# R5: an ignored `close` took the report of a lost write

**Found by.** An independent model-run test of the client.

**Symptom.** `echo A >> f && echo B >> f && sync f` succeeded although A was lost. So did `fsync` after
Python's `mmap.close()`.

**Cause.** Any explicit `close` counted as the report, but a shell closes a redirection's first descriptor
without checking the result.

**Fix.** A loss fails `fsync` until an `fsync` has reported it, whatever closes came first. An explicit
`close` counts only for later closes (M4). A call of a dying process reports nothing. Nor does a synchronous
write during which the loss occurs, because the kernel can turn that error into a short count.

**Rejected.** Failing every `close` until an `fsync` (reasoned): a program that appends and never syncs
would get errors for saved bytes for ever.

**Test.** `tests/regressions/mount/test_ignored_close.py`;
`LostWriteTest.SyncCountsAsAReportAndCloseOnlyForLaterCloses`.

**Cost.** A program that was told by `close` gets the error once more from the file's next `fsync`.
