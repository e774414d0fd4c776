# T1: an incremental backup omits a synced write

**Found by.** An independent model-run retest of the fixes for names, permissions and times.

**Symptom.** `tar -g` on another mount read the old bytes during a buffered write, and no later level
archived the file. A commit behind a later write changed bytes, but not mtime.

**Cause.** The fixes of R56 and R60 stored the time of the write. That cost had been foreseen, and was
wrongly accepted.

**Fix.** The leader marks a commit if another session holds a lease on the inode, or recently lost or
was refused one. Such a commit stores its own time as ctime, as does each in the first minute of a term
that began with several mounts. A commit behind a later write advances mtime too.

**What remains.** Reasoned: a backup whose first `stat` and whole read fall between the commit's
proposal and its application is not noticed. The leader remembers at least 65,536 inodes of readers
without leases.

**Test.** `tests/regressions/names/test_incremental_backup.py`.

**Cost.** Reasoned: in those cases `close` changes ctime again, as in R56. The leader parses each commit
once more.
