# VC4: root without `CAP_FSETID` kept setuid bits when it wrote

**Found by:** an independent, model-run test. Release cba6541 has it too.

**How it showed:** After `setpriv --bounding-set=-all`, a write or truncation by UID 0 left another user's file at mode 06777. ext4 clears both bits.

**Cause:** The mount took UID 0 for the capability.

**Fix:** It reads the capability of root too, if the file has such a bit.

**What remains:** Root outside the mount's PID namespace still counts as capable, since its capabilities cannot be read. Root's buffered write also keeps a bit that another
mount sets before the commit; checking that would add system calls to each of root's writes.

**Test:** `tests/regressions/names/test_setuid_without_capability.py`.
