# XC6: a mapping lacked bytes that `read` had returned

**Found by:** an independent model-run test of the core.

**How it showed:** A mapping can show zeros or give `SIGBUS` for another mount's appended bytes that `read` has just returned.

**Cause:** A direct READ fetched the new record itself, and its reply overtook the revocation's update of the kernel.

**Fix:** Before its reply, the READ drops outdated pages and raises the kernel's size to include its bytes.

**Test:** `tests/regressions/mappings/test_mapping_behind_read.py`.

**Cost:** Such a read waits for that drop. In an independent model-run retest, concurrent AIO reads each ran their own
validation, and another mount's `fsync` calls in 15 s fell from 287 to 34. The reads now share one, and a later run had 101
(single runs on a loaded machine).
