# CL5: a user's buffered write changed a file that had become setuid root

**Found by.** An independent, model-run test of clients and connectors.

**Cause.** The mount cleared the bits when it accepted the write. Another mount could set them before the commit.

**Fix.** The commit of a user's write clears the privilege bits and `security.capability` in the shard, from metadata version 5. A mount saves its own unsaved bytes before it adds either.

**Test.** `tests/regressions/names/test_setuid_after_buffered_write.py`.

**Cost.** Such a `chmod` waits for the file's unsaved bytes. A user's commit to a file with extended attributes reads them.
