# VQ4: during an outage of shard 0, every later open for writing hung

**Found by:** an independent, model-run retest. Release cba6541 has it too.

**How it showed:** With shard 0 down, the first open for writing on a healthy shard worked. One that came a second after its close hung, and so did all later ones on that mount.
Tests had opened files back to back, which hid it.

**Cause:** Without a writable handle, the mount pins its superblock, and opens for writing wait for that step. It called `fstatat` with an empty path and `AT_STATX_DONT_SYNC`.
The kernel stack showed a GETATTR of the root, so that form ignores the flag.

**Fix:** It calls `statx`.

**What remains:** `SelfClient::walk_caller_path` has the same call. It runs under a timeout, and was left alone since no test shows a harm.

**Test:** `tests/regressions/names/test_second_open_during_outage.py`.
