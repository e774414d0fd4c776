# NM9: `mount.exnode` kept its caller's directory busy, and confirmed options that it ignored

**Found by:** an independent, model-run test.

**How it showed:** A snapshot's mount that was started inside the live mount prevented its unmount. `mount -o ro` on a writable mount exited with 0.

**Cause:** The daemon inherited the working directory, and the check for an existing mount compared no option.

**Fix:** The script changes to `/`, and accepts an existing mount only if that has the requested restrictions.

**Test:** `tests/regressions/installation/test_helper_state.py`.
