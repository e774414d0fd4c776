# WE2: closing a mapped file with a `flock` or OFD lock saves no other file

**Found by:** an independent model-run retest of the fix for UM1.

**How it showed:** A job locked a mapped index, wrote to a log that it kept open without `fsync`, and closed the index. The next
holder, on another mount, saw the index's new length and an empty log (10 of 10). An explicit unlock, a kill, or the close
of a file with a POSIX lock, as SQLite uses, all save the log first.

**Cause:** The kernel ends those locks with RELEASE, which names no caller, so the mount does not look for its other files.

**Fix:** [J29](J29-release-saves-related-files.md), later. It breaks no promise: a lock hands over the bytes of its own file, and
another file's are visible after its `fsync` or `close`.
