# M1: an evicted mapping overwrote the next lock holder's bytes

**Found by.** An independent model-run test of the mount's fixes.

**Symptom.** Once a new handle on the evicted mount had mapped the file, a store through the old mapping was
saved without a lock.

**Cause.** All mappings share the kernel's pages, and the kernel writes them through the newest handle. R3's
fix missed this.

**Fix.** While an evicted `O_RDWR` handle is open, the file's page writes go through that handle, so they
are lost and reported. The mount can tell neither which mapping stored, nor which handles are mapped.

**Test.** `tests/regressions/mount/test_evicted_mapping.py`.

**Cost.** New mappings' stores fail too, until all evicted `O_RDWR` handles of that file on the mount are
closed.
