# K34: memory growth before Linux 6.18 (no broken promise)

**Found by.** It was already a documented limit.

**Symptom.** A mount grows by about 200 bytes for each inode that the kernel caches. A paused job's removal
log grows with each removal.

**Assessment.** Neither loses data or gives a wrong answer. `docs/memory.md` excepts these inodes from its
limits; the kernel evicts them under memory pressure, and the mount then shrinks. The log is stored
metadata, for which no bound is promised.

**Attempts.** None.
