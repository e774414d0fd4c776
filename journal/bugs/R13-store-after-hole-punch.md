# R13: a store after a hole punch was not saved

**Found by.** An independent model-run test with real programs.

**Symptom.** A record that was punched and then stored with its earlier value stayed zero.

**Cause.** The kernel zeroes a partial page in place, so the digest still described the old bytes.

**Fix.** The range is dropped before and after the punch.

**Test.** `tests/regressions/mappings/test_mapped_stores.py`.

**Cost.** The two partial pages are filled again (reasoned).
