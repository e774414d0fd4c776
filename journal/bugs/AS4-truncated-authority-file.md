# AS4: a `ca.pem` that was cut off in its second certificate replaced the valid credentials

**Found by:** an independent, model-run test.

**How it showed:** The mount logged a reload, and reads gave `EIO`.

**Cause:** Every error of OpenSSL's PEM reader was taken for the end of the file.

**Fix:** Only `PEM_R_NO_START_LINE` is, and no partial header may follow the last certificate.

**Test:** `tests/regressions/installation/test_truncated_authority.py`.
