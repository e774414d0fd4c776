# DR5: `mount -o snapshot=B` succeeded while A stayed mounted

**Found by:** an independent, model-run test.

**How it showed:** A backup script kept copying the earlier snapshot.

**Cause:** The script accepted any exnode mount at the mount point.

**Fix:** Its lock file records the snapshot that it has mounted, and any other request fails.

**Test:** `tests/regressions/installation/test_mount_script.py`.
