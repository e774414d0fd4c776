# J60: a restore kept the later of two calls and lost the earlier one

**Found by:** a model-run review of the project's documents.

**How it showed:** A program that saves a file and then writes a marker in another directory could get the marker back without the file.

**Cause:** The archiver's cut reaches the shards at different times, and only transactions carried its number.

**Fix:** Each reply to a mount has the shard's cut number, and each command the highest that its mount has seen, which cuts that shard first. That orders all of one mount's calls,
and a call after whatever its mount has read. No call waits.

**Cost:** One more cached read of the store for each request of a mount or migrator, and up to 11 bytes in each message. That was not measured.

**No fix exists for the rest, without waits.** If two mounts' calls are ordered only by a message outside the file system, the shards see the same requests in either order. A cut that is
right for both must either delay each shard's replies until all shards have been cut, which makes files wait for the archiver twice a second, or rely on clocks that agree within a call's latency.

**Test:** `tests/regressions/operations/test_restore_order.py`, which failed in 3 of 6 runs without the fix, and in none of 11 with it.
