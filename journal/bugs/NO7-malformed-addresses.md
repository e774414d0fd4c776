# NO7: malformed addresses were accepted

**Found by:** an independent, model-run test.

**How it showed:** A daemon with a list of addresses in one string waited for the cluster without an end.

**Cause:** Only the port was checked.

**Fix:** A host with white space, a comma, a slash or stray brackets rejects the file.

**Test:** `tests/regressions/operations/test_malformed_addresses.py`.
