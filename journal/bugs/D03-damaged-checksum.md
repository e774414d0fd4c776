# D3: one damaged checksum made an older fragment unreadable

**Found by.** An independent model-run test of the fixes.

**Symptom.** With one damaged checksum in each copy, at different blocks, a whole segment gave `EIO`.

**Cause.** The fix of R35 compared only the stored checksums with the fragment checksum.

**Fix.** After a mismatch the depot computes it from the bytes, and remembers the result while the file
is open.

**Test.** `tests/regressions/data/test_upgraded_checksum_damage.py`.

**Cost.** One read of the fragment after a mismatch (reasoned).
