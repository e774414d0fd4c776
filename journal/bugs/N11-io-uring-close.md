# N11: `IORING_OP_CLOSE` of a direct descriptor saved nothing

**Found by.** An independent model-run test of the mount.

**Symptom.** Another mount saw size 0 for 99 of 100 closed files.

**Cause.** The kernel sends no FLUSH for that close.

**Fix.** Each write through a handle that `io_uring` opened is saved before it completes. A descriptor
that is registered after an ordinary `open` gets a FLUSH from its `close`; after any FLUSH, a write that
does not come from a blocking call makes the handle synchronous.

Nothing else in a request shows `io_uring`, so all writes of an untraceable caller are synchronous too.

**Test.** `tests/regressions/mappings/test_asynchronous_io.py`. The test of K13 now takes its lost write from a
traceable caller.

**Cost.** Such writes cost as much as with `O_DSYNC` (see [K8](K08-syncfs.md)), also for a container's mount that
serves other containers. Measured in three alternating runs against 17f7a9b, on
tmpfs without throttling, on 32 shared cores at a load average near 200: opening for writing and closing took
80 to 149 µs instead of 33 to 75. After a FLUSH, as behind a shell's redirection, each write reads `/proc`:
35 to 45 MB/s instead of 31 to 52 in 4 KiB calls.
