# NW6: an old size after a forced unmount

**Found by:** the history check, in its first run with forced unmounts.

**How it showed:** After `umount --force` of a running mount, `sendfile` on an old handle ended at the old size without an error.

**Cause:** The kernel answers from its cached size, and takes no notification once the connection is aborted.

**Not fixed,** and no fix was tried. The history check exempts such handles, so no test shows the bug.
