# K10: a later frame at the start of the oldest log file was accepted

**Found by:** the project's fuzzer.

**How it showed:** Recovery skipped the file's earlier frames without an error.

**Cause:** A frame named its file but not its offset, and the oldest file has no predecessor to check the
number against.

**Fix:** Each batch names its offset, in a field that older programs ignore.

**Test:** `LaterFrameAtTheStartOfTheOldestFileIsCorruption` in `tests/unit/raft/shared_log_test.cpp`.

**Attempts and cost:** The earlier guess that this needs a new format was wrong. Frames that older programs
wrote stay unchecked.
