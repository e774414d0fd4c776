# NL5: an NFS listing fails beside removals on another mount

**Found by:** an independent, model-run test of cba6541.

**How it showed:** 81 of 200 listings of an exported directory failed while another mount removed files in it. On a tmpfs that was changed behind the server, 5 of 200 did.

**Cause:** A bug of nfs-ganesha. `read_dirents` (`FSAL_VFS/handle.c`) calls `fstatat` for each name that `getdents` has returned, and fails the listing with `ENOENT` if one is gone.
Its commit 5a75aeccf, first released in 9.13, skips such a name.

| Server, 500 listings each | Beside `unlink` and beside replacing renames |
|---|---|
| 4.3 | 96 and 103 gave `NFS4ERR_NOENT`, and none another error |
| 4.3 with that commit | No error |

Release 9.13 itself was not run.

**No fix in exnode exists.** A removal can complete between the two calls, and a lookup after it must give `ENOENT`. The mount could only serve the removed name, which breaks coherence, or hold
every removal until each open listing of the directory on any mount is closed. The manual now names the release.

The setting `Dir_Chunk = 0`, which fixes CL2, makes it more frequent: 347 of 367 listings failed beside renames. It stays, since an error is better than a replaced file's bytes.

**Test:** `tests/regressions/names/test_nfs_listing_beside_removal.py`, an expected failure with Debian's 4.3.
