# K18: a paused or cut-off mount served old pages and sizes (partly open)

**Found by.** Documented as a limit; an independent model-run test reproduced it.

**Symptom.** After another mount's `fsync`, a mapping gave the old byte, and copies ended early.

**Cause.** The kernel uses its pages and size without a request. The drop at the end of a lease waited behind
a page fault, and a stopped mount dropped nothing.

**Fix.** That drop passes fills in progress. A file with only read-only handles gets the size 2^62 while it
has no lease, so that reads ask the mount. The watchdog drops the pages of a mount that has been stopped for
500 ms.

**Still open.** The size of a file with a writable handle, since appends take their offset from it, and of
idle files; that of a paused mount's file that has had a `SEEK_END`, or has a fill in progress; pages after one whose write-back or fill waits for that mount; a
freeze that includes the watchdog.

**Given up:** hiding the size beside writable handles passed the test. But after a metadata outage of 4.5 s, an
`O_APPEND` handle had a file offset above 2^62, and an `io_uring` write with `RWF_APPEND` failed with `EIO`. Hiding it
only for handles that have not appended yet was not built: the kernel would not raise its size for an asynchronous write
that is in progress when the size returns. [K20](K20-dead-watchdog.md) covers the freeze.

For a paused mount, a prototype's watchdog also raised the sizes to 2^62. That ended the false end of file. But after the pause,
`sendfile` returned 60,000 bytes from a file of 10,001, and an append left its handle's offset above 2^62. It was undone.
Nothing was tried for a cut-off mount's idle files, or for the pages behind a blocked drop.

**Second fix.** The watchdog raises a paused mount's sizes, and the mount learns of it. Each open file has a slot in their shared memory, in which writable handles, fills and `SEEK_END` register before they use the
size. The watchdog drops the pages, and raises the size only if no such use has begun since or is in progress. The next use finds its mark, and treats the size as uncertain. No request says when a `SEEK_END` has read the size, so one
excludes the file until its last close. The slot also has the low 32 bits of the size, for `FIONREAD`.

**Test.** `tests/regressions/mappings/test_partitioned_mount.py` and `test_two_mounts.py`, each with an
expected failure.

**Cost.** Pages are filled again after such a pause, and reads at the end wait during an outage. Each fill, and each reply with the attributes of an open file, takes the mutex of that list (not measured).
