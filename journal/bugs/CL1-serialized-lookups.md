# CL1: one waiting lookup blocked its whole directory

**Found by.** An independent, model-run test.

**Symptom.** While one `stat` waited for a shard without a majority, or for its user's limit, every uncached name of the same
directory hung, and those callers survived SIGKILL. Root's `stat` took 26 to 28 s beside a limited user.

**Cause.** The mount asked for `FUSE_CAP_PARALLEL_DIROPS`, but libfuse 3.14 does not copy that flag into the INIT reply. The kernel
therefore held a mutex of the directory during each LOOKUP and READDIR.

**Fix.** `add_init_flags` sets the flag in the reply, like the two others that libfuse lacks.

No code relied on that mutex. Revalidations never took it, so LOOKUP requests of one directory already overlapped. The kernel also released
it before it applied a reply, so it did not order replies. "The directory's lock" of `PendingGrants` and `LateReplies` is the inode's
read-write lock, which lookups hold shared with or without the flag.

**Remaining.** The kernel still makes two lookups of the same name wait for each other. A change in the directory needs its lock
exclusively, so it waits for a lookup in progress, and later lookups queue behind that change.

**Test.** `tests/regressions/names/test_serialized_lookups.py`.

**Cost.** Concurrent lookups of one directory take a thread each.
