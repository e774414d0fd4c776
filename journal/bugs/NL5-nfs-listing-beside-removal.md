# NL5: an NFS listing fails beside removals on another mount

**Found by:** an independent, model-run test of cba6541.

**How it showed:** 81 of 200 listings of an exported directory failed while another mount removed files in it. On a tmpfs that was changed behind the server, 5 of 200 did.

**Cause:** Inferred, not traced: nfs-ganesha looks up each listed name, and fails the whole call if one is gone. The mount's answers are right, but its round trips widen the interval.

**Not fixed yet.** The setting `Dir_Chunk = 0`, which fixes CL2, makes it more frequent: 347 of 367 listings failed beside renames. It stays, since an error is better than a replaced file's bytes.

**Test:** `tests/regressions/names/test_nfs_listing_beside_removal.py`, an expected failure.
