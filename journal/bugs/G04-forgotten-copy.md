# G4: stores were discarded if their page had no copy

**Found by.** An independent model-run retest of the fixes for R10 to R20, K1 and K2, which caused it.

**Symptom.** Two mounts stored into adjacent locked ranges. After 300 MiB of further page faults, one mount's
stores vanished without an error.

**Cause.** Every byte of another mount's change counted as stored by it, but that mount had committed the
whole page.

**Fix.** A base must match the page's digest. The digest is a weighted sum, so one pass finds the range that
either mount has changed. Small mappings keep their copies beside a large one.

**Still open.** Without a copy, interleaved or overlapping stores of two mounts have no such range. Those of
the later mount are lost, and `msync` gives `EIO`.

**Test.** `tests/regressions/mappings/test_forgotten_page_copies.py`, with one expected failure;
`PageDigestTest`.

**Cost.** See [G1](G01-unknown-changes.md).
